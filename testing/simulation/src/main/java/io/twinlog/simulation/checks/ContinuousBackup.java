package io.twinlog.simulation.checks;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Follows the change log from whichever node answers, as {@code backup --follow} does. All must give one unbroken history, whose
 * last write to each row is what the tables hold in the end.
 */
public final class ContinuousBackup {
    private static final int PAGES_PER_REPORT = 10;

    private final SimulatedCluster cluster;
    private final Twinlog db;
    private final BooleanSupplier dropsTables;
    private final boolean hasShortRetention;
    private final Map<byte[], Optional<byte[]>> rows = new TreeMap<>(Arrays::compareUnsigned);
    private @Nullable ChangePosition position;
    /** The cluster had its report by this version, so no later drop may cut a hole. */
    private @Nullable Version knownFrom;

    private int pages;
    private boolean stopped;

    public ContinuousBackup(SimulatedCluster cluster, BooleanSupplier dropsTables, boolean hasShortRetention) {
        this.dropsTables = dropsTables;
        this.cluster = cluster;
        this.db = cluster.connect();
        this.hasShortRetention = hasShortRetention;
        pollLater();
    }

    private void pollLater() {
        if (!stopped) {
            cluster.world().after(100 * MILLISECOND, () -> whenDone(db.reads().versionAsync(), this::readThrough));
        }
    }

    private <T> void whenDone(CompletableFuture<T> call, Consumer<T> then) {
        var _ = call.whenComplete((result, error) ->
                cluster.world().after(0, error == null ? () -> then.accept(result) : this::pollLater));
    }

    private void readThrough(Version until) {
        if (stopped) {
            pollLater();
            return;
        }
        whenDone(db.readChangeLogAsync(position == null ? Version.ZERO : position.version(), until), encoded -> {
            RedoPage page = RedoPage.decode(encoded);
            if (!stopped) {
                take(page);
                report();
            }
            if (page.through().compareTo(until) >= 0) {
                pollLater();
            } else {
                readThrough(until);
            }
        });
    }

    private void take(RedoPage page) {
        if (position == null || (page.isGap() && (mayBeCutAfter(position) || isOfLaterEra(page.head(), position)))) {
            position = page.head();
            rows.clear();
            knownFrom = null;
        } else if (!page.continues(position)) {
            throw new AssertionError("backup: the change log does not continue\nfrom " + position + " with " + page);
        }
        for (RedoRecord record : page.records()) {
            position = record.commit().position();
            for (int part = 0; part < record.newRows().size(); part++) {
                int table = record.commit().parts().get(part).tableId();
                for (ByteSource in = new ByteSource(record.newRows().get(part)); in.hasRemaining(); ) {
                    rows.put(DiskKeys.row(table, in.readBytes()), Optional.ofNullable(in.readOptionalBytes()));
                }
            }
        }
    }

    private void report() {
        SimulatedNode leader = cluster.findLeader().orElse(null);
        if (leader == null || position == null || pages++ % PAGES_PER_REPORT != 0) {
            return;
        }
        ChangeLog log = leader.node().disk().changeLog();
        Version stored = log.backups().followers().get(BackupProgress.UNNAMED);
        if (knownFrom == null && stored != null && stored.compareTo(position.version()) <= 0) {
            knownFrom = log.head().version();
        }
        var _ = leader.node().engine().reportBackup(new BackupProgress(position.version(), 0, 0));
    }

    private boolean mayBeCutAfter(ChangePosition place) {
        return hasShortRetention
                || (dropsTables.getAsBoolean()
                        && (knownFrom == null || place.version().compareTo(knownFrom) < 0));
    }

    /** Disks that may have gone back begin a new log, in an epoch that comes from the wall clock. */
    private static boolean isOfLaterEra(ChangePosition later, ChangePosition earlier) {
        return later.version().epoch() - earlier.version().epoch() >= 1000;
    }

    /** For a cluster at rest. */
    public void check(SimulatedNode node) {
        cluster.await("a continuous backup has the disk tables' rows", () -> {
            List<TableRef> live = TableRef.allOf(node.node().disk().schema());
            ChangeLog log = node.node().disk().changeLog();
            return (!log.hasBegun() || log.head().equals(position))
                    && rows.entrySet().stream()
                            .filter(row -> live.contains(new TableRef(DiskKeys.tableOf(row.getKey()), true)))
                            .allMatch(row -> Arrays.equals(
                                    row.getValue().orElse(null),
                                    node.tableDisk().rows().get(row.getKey())));
        });
        stopped = true;
    }
}
