package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.sum;
import static io.twinlog.client.Terms.value;

import io.twinlog.bench.load.TableLoader;
import io.twinlog.client.Arguments;
import io.twinlog.client.Options;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import io.twinlog.protocol.TableDefinition;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Clients whose calls are all of one kind, and are made again at once after any error. Each call also counts its commit. */
final class Crowd implements AutoCloseable {
    static final int CLIENTS = 36;

    private static final String ROWS = "crowd_rows";
    private static final String COUNTS = "crowd_counts";
    private static final int PUTS = 20;
    private static final int KEYS = 500_000;
    private static final int DISK_KEYS = 100_000;
    private static final int SCANNED = 10;
    private static final int FILLER_BYTES = 40;

    enum Kind {
        /** Twenty puts in a memory table. */
        MEMORY,
        /** Two reads and a put, in code of the client's. */
        INTERACTIVE,
        /** The same reads, and then the twenty puts, so that the cluster is full long before the clients are. */
        LARGE_INTERACTIVE,
        /** A put in a disk table. */
        DISK,
        /** A scan of a short range of a disk table, which no cache holds. */
        COLD
    }

    private record Draw(long counter, long key, byte[] filler) {
        Arguments arguments() {
            return new Arguments().add(counter).add(key).add(filler);
        }
    }

    private record Member(Twinlog db, AtomicLong answered, AtomicLong unknown) {}

    final Map<ErrorCode, LongAdder> failures = new ConcurrentHashMap<>();

    private final List<Member> members;
    private final Kind kind;
    private final int countersPerClient;
    private final Prepared program;
    private final AtomicLong open = new AtomicLong();

    Crowd(Supplier<Options> store, Kind kind) {
        this.kind = kind;
        // Calls that stay open for longer need more counters, or they would mostly wait for each other.
        countersPerClient = kind == Kind.MEMORY ? 256 : 4096;
        members = Stream.generate(() -> new Member(store.get().connect(), new AtomicLong(), new AtomicLong()))
                .limit(CLIENTS)
                .toList();
        Twinlog db = members.getFirst().db;
        db.tables().create(memoryTable(COUNTS).key("id", ColumnType.INT64).column("commits", ColumnType.INT64));
        boolean onDisk = kind == Kind.DISK || kind == Kind.COLD;
        TableDefinition rows = (onDisk ? diskTable(ROWS) : memoryTable(ROWS))
                .key("id", ColumnType.INT64)
                .column("filler", ColumnType.BYTES)
                .build();
        db.tables().create(rows);
        if (onDisk) {
            new TableLoader(db, _ -> {})
                    .fill(
                            rows,
                            0,
                            DISK_KEYS + SCANNED,
                            FILLER_BYTES,
                            null,
                            (row, id) -> row.add(id).add(new byte[FILLER_BYTES]));
        }
        Steps steps = new Steps();
        steps.add(COUNTS, with("id", arg(0)), "commits", value(1)).quiet();
        if (kind == Kind.COLD) {
            steps.scan(Scan.of(ROWS).from(with("id", arg(1))).limit(SCANNED));
        } else {
            for (int i = 0; i < (isLarge() ? PUTS : 1); i++) {
                steps.put(
                                ROWS,
                                with("id", sum(arg(1), value(i * (long) KEYS / PUTS)))
                                        .and("filler", arg(2)))
                        .quiet();
            }
        }
        program = steps.prepare();
        members.forEach(member -> member.db.tables().schema());
    }

    private boolean isLarge() {
        return kind == Kind.MEMORY || kind == Kind.LARGE_INTERACTIVE;
    }

    /** The listener hears whether any attempt was answered. */
    void call(int client, Duration timeout, int attempts, Consumer<Boolean> listener) {
        ThreadLocalRandom random = ThreadLocalRandom.current();
        byte[] filler = new byte[FILLER_BYTES];
        random.nextBytes(filler);
        Draw draw = new Draw(
                (long) client * countersPerClient + random.nextInt(countersPerClient),
                random.nextLong(isLarge() ? KEYS / PUTS : kind == Kind.INTERACTIVE ? KEYS : DISK_KEYS),
                filler);
        open.incrementAndGet();
        Member member = members.get(client);
        attempt(member, member.db.withTimeout(timeout), draw, attempts, listener);
    }

    private void attempt(Member member, Twinlog db, Draw draw, int left, Consumer<Boolean> listener) {
        run(db, draw, error -> {
            if (error == null) {
                member.answered.incrementAndGet();
            } else {
                failures.computeIfAbsent(error.code(), _ -> new LongAdder()).increment();
                member.unknown.addAndGet(error.outcome() == Outcome.NOT_APPLIED ? 0 : 1);
            }
            if (error != null && left > 1) {
                attempt(member, db, draw, left - 1, listener);
            } else {
                listener.accept(error == null);
                open.decrementAndGet();
            }
        });
    }

    private void run(Twinlog db, Draw draw, Consumer<@Nullable TwinlogException> done) {
        if (kind != Kind.INTERACTIVE && kind != Kind.LARGE_INTERACTIVE) {
            db.run(program, draw.arguments(), (_, error) -> done.accept(error));
            return;
        }
        var _ = db.transactAsync(tx -> tx.getAsync(ROWS, with("id", KEYS + draw.key))
                        .thenCompose(_ -> tx.getForUpdateAsync(ROWS, with("id", draw.key)))
                        .thenApply(old -> {
                            if (isLarge()) {
                                tx.runAtCommit(program, draw.arguments());
                            } else {
                                tx.put(ROWS, with("id", draw.key).and("filler", draw.filler));
                                tx.add(COUNTS, with("id", draw.counter), "commits", 1);
                            }
                            return old.isPresent();
                        }))
                .handle((_, error) -> {
                    done.accept(error == null ? null : (TwinlogException) TwinlogException.unwrap(error));
                    return error == null;
                });
    }

    boolean isIdle() {
        return open.get() == 0;
    }

    /** By client, since the start. */
    long[] answered() {
        return members.stream().mapToLong(member -> member.answered.get()).toArray();
    }

    /** All commits since the start, once it is idle. They must be what each client was told. */
    long countCommits(Consumer<String> wrong) {
        long[] commits = new long[CLIENTS];
        members.getFirst()
                .db
                .reads()
                .list(Scan.of(COUNTS))
                .forEach(row -> commits[(int) row.getLong("id") / countersPerClient] += row.getLong("commits"));
        long total = 0;
        for (int client = 0; client < CLIENTS; client++) {
            Member member = members.get(client);
            long unanswered = commits[client] - member.answered.get();
            if (unanswered < 0 || unanswered > member.unknown.get()) {
                wrong.accept("a client with %d answers and %d unknown outcomes has %d commits"
                        .formatted(member.answered.get(), member.unknown.get(), commits[client]));
            }
            total += commits[client];
        }
        return total;
    }

    @Override
    public void close() {
        members.forEach(member -> member.db.close());
    }
}
