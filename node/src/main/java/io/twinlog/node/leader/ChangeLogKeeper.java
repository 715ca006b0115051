package io.twinlog.node.leader;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.BackupProgress;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.ChangeLog.Segment;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.Invalidation;
import io.twinlog.transactions.state.SiteRecord;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Begins the {@link ChangeLog}, cuts it to its retention, and stores there what backups report. */
public final class ChangeLogKeeper {
    /** A segment is closed at this share of the time or of the bytes. */
    private static final int SEGMENTS = 16;

    /** The log's time is stored at each look, so a failover sets it back by no more than this. */
    private static final long LONGEST_LOOK_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    private final EngineContext context;
    private final long registration;
    private final Settler settler;
    private final ChangeRetention retention;
    private final long lookPeriodNanos;

    private long nextLookNanos;

    /** How far the log's time is ahead of this node's steady clock. */
    private final long leadMillis;

    private long proposedIndex;
    private boolean hasNamedHistory;
    private Version invalidatedAt = Version.ZERO;
    private BackupProgress reported = BackupProgress.NONE;

    ChangeLogKeeper(EngineContext context, long registration, Settler settler) {
        this.context = context;
        this.registration = registration;
        this.settler = settler;
        retention = context.settings().changeRetention();
        lookPeriodNanos = Math.min(retention.time().toNanos() / (2 * SEGMENTS), LONGEST_LOOK_PERIOD_NANOS);
        nextLookNanos = context.clock().nowNanos() + lookPeriodNanos;
        leadMillis = (log().hasBegun() ? log().tendedMillis() : context.clock().wallMillis()) - steadyMillis();
        hasNamedHistory = log().epochs().endOf(history().epoch()).history().equals(history());
        readInvalidation();
    }

    /** The note goes with its epoch, and a watch may resume in a later one. */
    void readInvalidation() {
        long position = Invalidation.DISK.notedIn(context.memory());
        if (position >= 0) {
            invalidatedAt = new Version(context.memory().epoch(), position + 1);
        }
    }

    public void report(BackupProgress news) {

        reported = reported.updatedBy(
                news.notBefore(log().backups().updatedBy(reported), log().head().version()));
    }

    /** Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        if (context.disk().applied() < proposedIndex) {
            return Long.MAX_VALUE;
        }
        boolean looks = nowNanos >= nextLookNanos;
        nextLookNanos = looks ? nowNanos + lookPeriodNanos : nextLookNanos;
        if (log().hasBegun()) {
            tend(looks);
        } else {
            // From here on, exactly the commits after the committed position are still to be settled.
            settler.settlePublished(nowNanos);
            propose(
                    new Version(
                            context.memory().epoch(),
                            context.memory().committed().position()),
                    false,
                    0);
        }
        return nextLookNanos - nowNanos;
    }

    private void tend(boolean byTime) {
        List<Segment> segments = log().segments();
        long millis = retention.time().toMillis();
        long openBytes = log().bytesFrom(segments.getLast());
        boolean opens = openBytes > retention.bytes() / SEGMENTS
                || (byTime && openBytes > 0 && ageMillis(segments.getLast()) >= millis / SEGMENTS);
        int kept = byTime ? segments.size() - 1 : 0;
        while (kept > 0 && ageMillis(segments.get(kept)) < millis) {
            kept--;
        }
        while (kept + 1 < segments.size() && log().bytesFrom(segments.get(kept + 1)) >= retention.bytes()) {
            kept++;
        }
        // A fenced site may have commits that no other has, and its log is where they are exported from.
        kept = context.disk().site(context.logs().clusterId()).phase() == SiteRecord.Phase.FENCED ? 0 : kept;
        if (opens
                || kept > 0
                || (byTime && log().bytesFrom(segments.getFirst()) > 0)
                || !hasNamedHistory
                || (keepsThroughEras() && !log().isKeptThroughEras())
                || invalidatedAt.compareTo(log().trustedAfter()) > 0
                || !reported.equals(BackupProgress.NONE)) {
            propose(
                    Collections.max(List.of(invalidatedAt, log().trustedAfter())),
                    opens,
                    segments.get(kept).number());
        }
    }

    private long ageMillis(Segment segment) {
        return nowMillis() - segment.openedMillis();
    }

    private long nowMillis() {
        return leadMillis + steadyMillis();
    }

    private long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(context.clock().nowNanos());
    }

    private void propose(Version trustedAfter, boolean opensSegment, int firstSegment) {
        DiskCommand order = new DiskCommand.TendChangeLog(
                registration,
                nowMillis(),
                trustedAfter,
                opensSegment,
                firstSegment,
                log().backups().updatedBy(reported),
                history().random(),
                keepsThroughEras());
        reported = BackupProgress.NONE;
        hasNamedHistory = true;
        proposedIndex = context.logs().proposeDisk(order.encode());
    }

    private boolean keepsThroughEras() {
        return context.memory().hasReached(FeatureLevel.RELEASE_0_9);
    }

    private HistoryId history() {
        return context.memory().published().history();
    }

    private ChangeLog log() {
        return context.disk().changeLog();
    }
}
