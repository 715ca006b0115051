package io.twinlog.simulation.schema;

import static io.twinlog.client.Columns.with;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.Committed;
import io.twinlog.client.Row;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.SeedCoverage;
import io.twinlog.workload.Scheduler;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;

/**
 * Makes interactive transactions of one shape, so that their client learns to read ahead. A head row holds a turn, and names a slot
 * of a ring. A writer leaves its turn in that slot and moves the head on. So each slot must hold the turn of one lap before.
 */
public final class LinkedRows {
    private static final String TABLE = "linked";
    private static final long HEAD = -1;
    private static final int SLOTS = 3;
    private static final int MOST_TRANSACTIONS = 150;

    private record Seen(long turn, long inSlot, boolean readAhead) {}

    private final SimulatedCluster cluster;
    private final Scheduler scheduler;
    private final Dice dice;
    private final Twinlog db;
    private final boolean onDisk;
    private final Set<List<Long>> takenTurns = new HashSet<>();
    private int left = MOST_TRANSACTIONS;
    private int open;

    public LinkedRows(SimulatedCluster cluster, Scheduler scheduler, Dice dice) {
        this.cluster = cluster;
        this.scheduler = scheduler;
        this.dice = dice;
        this.db = cluster.connect();
        this.onDisk = dice.chance(0.3);
        create();
    }

    private void create() {
        TableBuilder table = (onDisk ? TableBuilder.diskTable(TABLE) : TableBuilder.memoryTable(TABLE))
                .key("key", INT64)
                .column("slot", INT64)
                .column("turn", INT64);
        var _ = db.tables().createAsync(table.build()).whenComplete((_, error) -> {
            cluster.world().after(MILLISECOND, error == null ? this::startCallers : this::create);
        });
    }

    private void startCallers() {
        for (int callers = dice.pick(1, 3, 6); callers > 0; callers--) {
            next();
        }
    }

    private void next() {
        if (left-- <= 0) {
            return;
        }
        boolean writes = dice.nextBoolean();
        open++;
        var _ = db.transactAsync(tx -> follow(tx, writes))
                .whenComplete((committed, error) -> cluster.world().after(0, () -> {
                    open--;
                    if (error == null) {
                        judge(committed, writes);
                    } else if (!Model.mayComeFromFaults(TwinlogException.unwrap(error))) {
                        throw new AssertionError("links: a transaction failed for good", error);
                    }
                    scheduler.schedule(dice.spread(1000, MILLISECOND), this::next);
                }));
    }

    private CompletableFuture<Seen> follow(Transaction tx, boolean writes) {
        return tx.getForUpdateAsync(TABLE, with("key", HEAD)).thenCompose(head -> {
            long turn = turnOf(head) + 1;
            var slot = tx.getAsync(TABLE, with("key", turn % SLOTS));
            boolean readAhead = slot.isDone();
            return slot.thenApply(row -> {
                if (writes) {
                    tx.put(TABLE, with("key", turn % SLOTS).and("turn", turn));
                    tx.put(TABLE, with("key", HEAD).and("turn", turn).and("slot", (turn + 1) % SLOTS));
                }
                return new Seen(turn, turnOf(row), readAhead);
            });
        });
    }

    private static long turnOf(Optional<Row> row) {
        return row.map(found -> found.getLong("turn")).orElse(0L);
    }

    private void judge(Committed<Seen> committed, boolean wrote) {
        Seen seen = committed.value();
        Model.expect(seen.inSlot(), Math.max(0, seen.turn() - SLOTS), "the turn in the slot that the head names");
        if (wrote) {
            long epoch = onDisk ? 0 : committed.version().epoch();
            Model.expect(takenTurns.add(List.of(epoch, seen.turn())), true, "whether a turn was taken only once");
        }
        if (seen.readAhead()) {
            cluster.world()
                    .trace()
                    .mark(onDisk ? SeedCoverage.DISK_ROW_READ_AHEAD : SeedCoverage.MEMORY_ROW_READ_AHEAD);
        }
    }

    public void finish() {
        left = 0;
        cluster.await("every transaction on linked rows has ended", () -> open == 0);
    }
}
