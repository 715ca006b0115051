package io.twinlog.cli.crowd;

import static io.twinlog.cli.crowd.Stock.DISK;
import static io.twinlog.cli.crowd.Stock.MEBIBYTE;
import static io.twinlog.cli.crowd.Stock.MEMORY;
import static io.twinlog.cli.crowd.Stock.MOST_ROWS;
import static io.twinlog.cli.crowd.Stock.copies;
import static io.twinlog.cli.crowd.Stock.deletes;
import static io.twinlog.cli.crowd.Stock.gets;
import static io.twinlog.cli.crowd.Stock.puts;
import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;

import io.twinlog.client.Arguments;
import io.twinlog.client.Lease;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.protocol.IndexDefinition;
import io.twinlog.protocol.Limits;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.IntFunction;
import java.util.stream.Collectors;
import java.util.stream.IntStream;

/** What well-behaved callers do, at any size up to the limits. */
final class LegalActs {
    static final List<Act> ALL = List.of(
            new Act("write", visit -> writeAndDelete(visit, MEMORY)),
            new Act("disk write", visit -> writeAndDelete(visit, DISK)),
            new Act("swap", LegalActs::swap),
            new Act("mixed write", LegalActs::writeBoth),
            new Act("many rows", LegalActs::writeManyRows),
            new Act("small calls", LegalActs::pipelineSmallCalls),
            new Act("read", LegalActs::read),
            new Act("scan", LegalActs::scan),
            new Act("hold writes", LegalActs::holdWrites),
            new Act("hold locks", LegalActs::holdLocks),
            new Act("prepare", LegalActs::prepare),
            new Act("watch", LegalActs::watch),
            new Act("lease", LegalActs::lease),
            new Act("schema", LegalActs::changeSchema),
            new Act("fill", LegalActs::fill),
            new Act("http write", LegalActs::writeOverHttp),
            new Act("http read", LegalActs::readOverHttp),
            new Act("http schema", visit -> visit.askOverHttp("GET /v1/tables", "")));

    /** The old rows count towards a transaction's limit too. */
    static final int MOST_REPLACED_ROWS = 7;

    private static final String LONG_KEY = "k".repeat(4_000);
    private static final int HOLD_MS = 1_500;

    private LegalActs() {}

    static String anyTable(Visit visit) {
        return visit.any(List.of(MEMORY, DISK));
    }

    private static void writeAndDelete(Visit visit, String table) {
        String rows = "own" + visit.seat + "-";
        int count = visit.upTo(MOST_ROWS);
        visit.db().run(deletes(table, rows, MOST_ROWS));
        visit.db().run(puts(table, rows, count).prepare(), copies(count, MEBIBYTE));
        visit.db().run(deletes(table, rows, MOST_ROWS));
    }

    /** Callers share these rows, so they wait for each other. */
    private static void swap(Visit visit) {
        int count = visit.upTo(MOST_REPLACED_ROWS);
        visit.db().run(puts(anyTable(visit), "shared", count).prepare(), copies(count, MEBIBYTE));
    }

    private static void writeBoth(Visit visit) {
        Steps steps = puts(DISK, "shared", 1);
        steps.put(MEMORY, with("k", "shared0").and("v", arg(0)));
        visit.db().run(steps.prepare(), copies(1, MEBIBYTE));
    }

    private static void writeManyRows(Visit visit) {
        String table = anyTable(visit);
        int count = visit.upTo(Limits.STEPS);
        visit.db().run(puts(table, "many", count).prepare(), copies(count, "x".repeat(visit.upTo(500))));
    }

    private static void pipelineSmallCalls(Visit visit) {
        Steps put = new Steps();
        put.put(anyTable(visit), with("k", arg(0)).and("v", "small"));
        Prepared program = put.prepare();
        joinAll(visit.upTo(20_000), i -> visit.db().runAsync(program, Arguments.of("small" + i)));
    }

    private static void read(Visit visit) {
        Prepared gets = gets(anyTable(visit), "read", visit.upTo(MOST_ROWS)).prepare();
        Twinlog db = visit.db();
        boolean anywhere = visit.dice.nextBoolean();
        joinAll(3, _ -> anywhere ? db.reads().runAsync(gets, Arguments.none()) : db.runAsync(gets, Arguments.none()));
    }

    private static void scan(Visit visit) {
        Scan scan = Scan.of(anyTable(visit)).from(with("k", visit.any(List.of("many", "read", "small"))));
        visit.db().reads().scan(scan.limit(visit.upTo(Limits.SCAN_ROWS)));
    }

    private static void holdWrites(Visit visit) {
        int count = visit.upTo(MOST_REPLACED_ROWS);
        hold(visit, puts(anyTable(visit), "shared", count), copies(count, MEBIBYTE));
    }

    private static void holdLocks(Visit visit) {
        boolean longKeys = visit.dice.nextBoolean();
        String rows = visit.seat + (longKeys ? LONG_KEY : "-");
        hold(visit, gets(MEMORY, rows, visit.upTo(longKeys ? 3_800 : Limits.STEPS)), Arguments.none());
    }

    private static void hold(Visit visit, Steps steps, Arguments arguments) {
        Prepared program = steps.prepare();
        visit.db().transact(transaction -> {
            transaction.takeLocks();
            transaction.run(program, arguments);
            Visit.pause(HOLD_MS);
            return true;
        });
    }

    private static void prepare(Visit visit) {
        Steps gets = gets(MEMORY, visit.dice.nextLong() + LONG_KEY, visit.upTo(1_000));
        visit.db().run(gets.prepare(), Arguments.none());
    }

    private static void watch(Visit visit) {
        int pauseMs = visit.upTo(HOLD_MS);
        try (Watch _ = visit.db().watch(anyTable(visit), _ -> Visit.pause(pauseMs))) {
            Visit.pause(HOLD_MS);
        }
    }

    private static void lease(Visit visit) {
        try (Lease lease = visit.db().leases().hold(Duration.ofSeconds(5), _ -> {})) {
            Steps steps = new Steps();
            IntStream.range(0, visit.upTo(5_000))
                    .forEach(i -> steps.put(MEMORY, with("k", "leased" + i))
                            .lease(lease)
                            .quiet());
            visit.db().run(steps);
        }
    }

    private static void changeSchema(Visit visit) {
        String name = "passing" + visit.seat;
        Twinlog db = visit.db();
        if (db.tables().schema().find(name).isPresent()) {
            db.tables().drop(name);
        }
        db.tables().create(Stock.wide(name));
        db.tables().drop(name);
        db.tables().create(Stock.plain(visit.dice.nextBoolean() ? diskTable(name) : memoryTable(name)));
        db.run(puts(name, "row", 1_000).prepare(), copies(1_000, "value"));
        db.tables().createIndex(name, new IndexDefinition("by_v", List.of("v"), visit.dice.nextBoolean()));
        db.tables().drop(name);
    }

    /** Every visit fills the same rows, so one that is cut short leaves no more than the next takes away. */
    private static void fill(Visit visit) {
        Twinlog db = visit.db().withTimeout(Venue.PATIENCE);
        Stock.unfill(db, "brim", Stock.fill(db, "brim"));
    }

    private static void writeOverHttp(Visit visit) throws IOException {
        String table = anyTable(visit);
        visit.askOverHttp("POST /v1/tx", json(visit.upTo(MOST_REPLACED_ROWS), i -> """
                {"op": "put", "table": "%s", "row": {"k": "shared%d", "v": "%s"}}""".formatted(table, i, MEBIBYTE)));
    }

    private static void readOverHttp(Visit visit) throws IOException {
        visit.askOverHttp("POST /v1/tx", largeGetsAsJson(visit));
    }

    static String largeGetsAsJson(Visit visit) {
        String table = anyTable(visit);
        return json(visit.upTo(MOST_ROWS), i -> """
                {"op": "get", "table": "%s", "key": {"k": "read%d"}}""".formatted(table, i));
    }

    private static String json(int steps, IntFunction<String> step) {
        return IntStream.range(0, steps).mapToObj(step).collect(Collectors.joining(",", "{\"steps\":[", "]}"));
    }

    private static void joinAll(int count, IntFunction<CompletableFuture<?>> call) {
        IntStream.range(0, count).mapToObj(call).toList().forEach(CompletableFuture::join);
    }
}
