package io.twinlog.simulation.schema;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.client.Page;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Scheduler;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;

/**
 * Writes rows with times to live, gives some a new one or none, and keeps reading them. No row may be missing before its time
 * is up, and at the end exactly those without one are left.
 */
public final class ExpiringRows {
    private static final String TABLE = "expiring";
    private static final int MOST_WRITES = 60;
    private static final long NEVER = Long.MAX_VALUE;

    /** The last write of a row that was acknowledged, while no other is in flight or in doubt. */
    private record Write(long key, Version version, long lastsUntil) {}

    private final SimulatedCluster cluster;
    private final World world;
    private final Twinlog db;
    private final Scheduler scheduler;
    private final Dice dice;
    private final boolean onDisk;
    private final List<Write> known = new ArrayList<>();
    private final CompletableFuture<Boolean> stopped = new CompletableFuture<>();
    private int writes;
    private boolean stopping;

    public ExpiringRows(SimulatedCluster cluster, Scheduler scheduler, Dice dice) {
        this.cluster = cluster;
        this.world = cluster.world();
        this.db = cluster.connect();
        this.scheduler = scheduler;
        this.dice = dice;
        this.onDisk = dice.nextBoolean();
        create();
    }

    private void create() {
        TableBuilder table = onDisk ? TableBuilder.diskTable(TABLE) : TableBuilder.memoryTable(TABLE);
        var _ = db.tables()
                .createAsync(table.key("key", INT64).build())
                .whenComplete((_, error) -> world.after(MILLISECOND, error == null ? this::next : this::create));
    }

    private void next() {
        scheduler.schedule(dice.between(1, 5 * MILLISECOND), () -> {
            if (stopping) {
                stopped.complete(true);
            } else if (writes < MOST_WRITES && dice.chance(0.4)) {
                write();
            } else {
                var _ = db.reads()
                        .scanAsync(Scan.of(TABLE))
                        .whenComplete((page, error) -> world.after(0, () -> {
                            if (error == null) {
                                checkNoneIsEarly(page);
                            }
                            next();
                        }));
            }
        });
    }

    private void write() {
        long key = !known.isEmpty() && dice.chance(0.3) ? dice.pick(known).key() : writes;
        long ttl = dice.chance(0.2) ? NEVER : dice.spread(20 * MILLISECOND, 5 * SECOND) / MILLISECOND * MILLISECOND;
        long sentAt = world.now();
        writes++;
        known.removeIf(write -> write.key() == key);
        Steps steps = new Steps();
        if (ttl == NEVER) {
            steps.put(TABLE, with("key", key));
        } else {
            steps.put(TABLE, with("key", key)).ttl(Duration.ofNanos(ttl));
        }
        var _ = db.runAsync(steps).whenComplete((result, error) -> {
            if (error == null) {
                known.add(new Write(key, result.version(), ttl == NEVER ? NEVER : sentAt + ttl));
            }
            next();
        });
    }

    private void checkNoneIsEarly(Page page) {
        Set<Long> keys = keysOf(page);
        for (Write write : known) {
            if (!keys.contains(write.key()) && world.now() < write.lastsUntil() && isJudged(write, page)) {
                throw new AssertionError("expiry: a row went early\n" + write + " is missing at " + world.now());
            }
        }
        if (known.stream().anyMatch(write -> !keys.contains(write.key()) && isJudged(write, page))) {
            world.trace().mark(SeedCoverage.ROW_EXPIRED);
            world.trace().note("* a row has expired");
        }
    }

    private boolean isJudged(Write write, Page page) {
        return write.version().epoch() == page.version().epoch() || onDisk;
    }

    private static Set<Long> keysOf(Page page) {
        return page.rows().stream().map(row -> row.getLong("key")).collect(Collectors.toSet());
    }

    /** On a healed cluster. How soon a row goes is left to scripts, since a seed's links may be slower than that promise. */
    public void check() {
        stopping = true;
        cluster.await(stopped);
        for (long end = world.now() + 60 * SECOND; !isSettled(); cluster.runFor(200 * MILLISECOND)) {
            if (world.now() > end) {
                throw new AssertionError("expiry: a row never went\n" + known);
            }
        }
    }

    private boolean isSettled() {
        try {
            Page page = cluster.await(db.reads().scanAsync(Scan.of(TABLE)));
            checkNoneIsEarly(page);
            Set<Long> keys = keysOf(page);
            return known.stream()
                    .noneMatch(write ->
                            write.lastsUntil() != NEVER && keys.contains(write.key()) && isJudged(write, page));
        } catch (TwinlogException.Refused refused) {
            return false;
        }
    }
}
