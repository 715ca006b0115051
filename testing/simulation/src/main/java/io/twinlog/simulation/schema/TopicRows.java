package io.twinlog.simulation.schema;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Scheduler;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.Predicate;
import java.util.function.Supplier;
import java.util.stream.Collectors;

/**
 * Writes topics and filters, and queries them. A scan that skips must find what a plain one in its transaction shows, a watch that
 * began with the present rows must keep a true copy, and a watch of two memory tables must get each transaction whole.
 */
public final class TopicRows {
    private static final String TABLE = "topic_rows";
    private static final List<String> PAIR = List.of("topic_left", "topic_right");
    private static final String WATCHED = "+/#";
    private static final int MOST_WRITES = 150;
    private static final int WRITES_BEFORE_WATCHING = 10;

    private final SimulatedCluster cluster;
    private final World world;
    private final Twinlog db;
    private final Scheduler scheduler;
    private final Dice dice;
    private final boolean onDisk;
    private final WatchedCopy copy;
    private final List<Watch> watches = new ArrayList<>();
    private final List<String> flaws = new ArrayList<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private Version lastPair = Version.ZERO;
    private int writes;
    private boolean isWatched;
    private boolean stopping;

    public TopicRows(SimulatedCluster cluster, Scheduler scheduler, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.db = cluster.connect();
        this.scheduler = scheduler;
        this.dice = dice;
        this.onDisk = dice.nextBoolean();
        this.copy = new WatchedCopy(onDisk);
        create();
    }

    private void create() {
        List<TableBuilder> tables = List.of(
                onDisk ? TableBuilder.diskTable(TABLE) : TableBuilder.memoryTable(TABLE),
                TableBuilder.memoryTable(PAIR.getFirst()),
                TableBuilder.memoryTable(PAIR.getLast()));
        var _ = CompletableFuture.allOf(tables.stream()
                        .map(table -> db.tables()
                                .createAsync(table.key("id", STRING)
                                        .column("count", INT64)
                                        .build()))
                        .toArray(CompletableFuture<?>[]::new))
                .whenComplete((_, error) -> world.after(MILLISECOND, error == null ? this::next : this::create));
    }

    private void next() {
        scheduler.schedule(dice.between(1, 10 * MILLISECOND), () -> {
            if (stopping) {
                stopped.complete(true);
                return;
            } else if (writes == WRITES_BEFORE_WATCHING && !isWatched) {
                isWatched = true;
                Scan rows = Scan.of(TABLE).matchesFilter(with("id", WATCHED)).limit(2);
                open(() -> db.listAndWatchAsync(rows, copy, copy));
                open(() -> db.watchAsync(PAIR, null, this::onPair));
            }
            var _ = (writes < MOST_WRITES && dice.chance(0.6) ? write() : query()).whenComplete((_, _) -> next());
        });
    }

    private void open(Supplier<CompletableFuture<Watch>> watch) {
        var _ = watch.get().whenComplete((opened, error) -> {
            if (error == null) {
                watches.add(opened);
            } else if (!stopping) {
                world.after(100 * MILLISECOND, () -> open(watch));
            }
        });
    }

    private CompletableFuture<?> write() {
        Steps steps = new Steps();
        writes++;
        if (dice.chance(0.1)) {
            steps.deletePrefix(TABLE, Columns.NONE, with("id", PlainTopics.topic(dice)));
        }
        for (int row = 0; row < 3; row++) {
            steps.put(TABLE, with("id", PlainTopics.anything(dice)).and("count", writes));
        }
        PAIR.forEach(table -> steps.put(table, with("id", "both").and("count", writes)));
        return db.runAsync(steps);
    }

    private CompletableFuture<?> query() {
        boolean byFilter = dice.nextBoolean();
        String pattern = byFilter ? PlainTopics.filter(dice) : PlainTopics.topic(dice);
        Scan all = dice.nextBoolean() ? Scan.of(TABLE) : Scan.of(TABLE).descending();
        Steps steps = new Steps();
        RangeStep plain = steps.scan(all);
        RangeStep skipping =
                steps.scan((byFilter ? all.matchesFilter(with("id", pattern)) : all.matchesTopic(with("id", pattern)))
                        .columns("id"));
        Predicate<String> passes = id -> byFilter ? PlainTopics.matches(id, pattern) : PlainTopics.matches(pattern, id);
        return db.runAsync(steps).thenAccept(result -> {
            List<String> expected =
                    idsOf(result.page(plain)).stream().filter(passes).toList();
            if (!idsOf(result.page(skipping)).equals(expected)) {
                flaws.add(pattern + " found " + idsOf(result.page(skipping)) + ", not " + expected);
            } else if (!expected.isEmpty()) {
                world.trace().mark(SeedCoverage.TOPIC_MATCHED);
            }
        });
    }

    private static List<String> idsOf(Page page) {
        return page.rows().stream().map(row -> row.getString("id")).toList();
    }

    private void onPair(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            batch.changes().stream()
                    .collect(Collectors.groupingBy(WatchEvent.Change::version, TreeMap::new, Collectors.toList()))
                    .forEach((version, changes) -> {
                        if (changes.size() != PAIR.size() || version.compareTo(lastPair) <= 0) {
                            flaws.add("after " + lastPair + " a watch of two tables got " + changes);
                        }
                        lastPair = version;
                    });
        }
    }

    /** On a healed cluster. */
    public void check() {
        stopping = true;
        cluster.await(stopped);
        for (long end = world.now() + 60 * SECOND; copy.hasBegun() && !isCopied(); cluster.runFor(200 * MILLISECOND)) {
            if (world.now() > end) {
                throw new AssertionError("topics: a watch's copy is wrong\n" + copy.counts());
            }
        }
        if (!copy.counts().isEmpty()) {
            world.trace().mark(SeedCoverage.TOPIC_ROWS_WATCHED);
        }
        watches.forEach(Watch::close);
        flaws.addAll(copy.flaws());
        if (!flaws.isEmpty()) {
            throw new AssertionError("topics: a wrong answer\n" + flaws);
        }
    }

    private boolean isCopied() {
        try {
            Map<String, Long> expected = new TreeMap<>();
            for (Row row : cluster.await(db.reads().scanAsync(Scan.of(TABLE))).rows()) {
                if (PlainTopics.matches(row.getString("id"), WATCHED)) {
                    expected.put(row.getString("id"), row.getLong("count"));
                }
            }
            return copy.isListed() && copy.counts().equals(expected);
        } catch (TwinlogException.Refused refused) {
            return false;
        }
    }
}
