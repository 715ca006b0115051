package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import java.util.function.BooleanSupplier;
import org.slf4j.Logger;

/**
 * A write that the disk refused, until the disk takes writes again. The failed files are never tried again: after a
 * failed flush, the next may succeed without writing what the first one lost.
 */
final class WriteFailure {
    private static final Logger LOG = NodeLog.of(WriteFailure.class);
    private static final int LONGEST_PAUSE_PATIENCES = 8;
    /** Recovery writes out what the write-ahead log holds, so with less room than this it would only fail again. */
    private static final long ROOM_TO_RECOVER_BYTES = 64 << 20;

    private final ClusterContext context;
    private String detail = "";
    private long endedAt = Peer.NEVER;
    private long pause;
    private long probeAt;
    private boolean probing;
    private boolean mended;

    WriteFailure(ClusterContext context) {
        this.context = context;
    }

    boolean lasts() {
        return !detail.isEmpty();
    }

    /** Whether it lasts, although the last probe found that the disk takes writes. */
    boolean mended() {
        return lasts() && mended;
    }

    String detail() {
        return detail;
    }

    void begin(String refusal) {
        if (lasts()) {
            return;
        }
        Coverage.DISK_WRITE_FAILED.mark();
        LOG.error("A write to the disk failed, so this node stores nothing until the disk takes writes: {}", refusal);
        detail = refusal;
        mended = false;
        // A disk that passes the probe and then fails again is tried less and less often.
        long longest = LONGEST_PAUSE_PATIENCES * context.intervals.patience();
        pause = context.now() - endedAt < longest ? Math.min(2 * pause, longest) : context.intervals.patience();
        probeAt = context.now() + pause;
    }

    void end() {
        if (lasts()) {
            detail = "";
            endedAt = context.now();
        }
    }

    /** Probes both stores if that is due. Once both take writes and the time is right, the failure ends and the action runs. */
    void review(BooleanSupplier rightTime, Runnable recover) {
        if (!lasts() || probing || context.now() < probeAt) {
            return;
        }
        probing = true;
        context.ports
                .logStore()
                .probe(log -> context.ports.tableStore().probe(tables -> {
                    probing = false;
                    probeAt = context.now() + context.intervals.patience();
                    mended = Math.min(log, tables) >= ROOM_TO_RECOVER_BYTES;
                    if (mended() && rightTime.getAsBoolean()) {
                        Coverage.DISK_REOPENED.mark();
                        LOG.info("The disk takes writes again, so this node reopens its files");
                        end();
                        recover.run();
                    }
                }));
    }
}
