package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPull;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** One attempt to fetch a checkpoint of the disk tables from one node, at a limited rate. */
final class CheckpointFetch {
    private static final Logger LOG = NodeLog.of(CheckpointFetch.class);
    static final int PARTS_AHEAD = 4;
    private static final int MAX_REPEATS = 10;

    private final ClusterContext context;
    private final Peer source;
    private final long atLeast;
    private final long id;
    private final Store.Installation installation;
    private final Map<Integer, byte[]> arrived = new HashMap<>();
    private int asked;
    private int handedOver;
    private int written;
    private int repeats;
    private long repeatAt;
    private long throttledUntil;
    private long sourceTerm;
    private boolean complete;
    private boolean refused;

    private long bytes;

    /** Null while the source sends its files. */
    private @Nullable ResumePoint point;

    CheckpointFetch(
            ClusterContext context,
            Peer source,
            long atLeast,
            Store.Installation installation,
            @Nullable ResumePoint point) {
        this.point = point;
        this.context = context;
        this.source = source;
        this.atLeast = atLeast;
        this.id = context.newId();
        this.installation = installation;
        this.repeatAt = context.now() + context.intervals.patience();
        Coverage.DISK_COPY_BEGUN.mark();
        LOG.info("Fetching {} from {}", point == null ? "the disk tables" : "the rest of the disk tables", source.seat);
    }

    /** Whether every part has been written, so that the installation can finish. */
    boolean complete() {
        return complete && written == handedOver;
    }

    boolean failed() {
        return !complete && (refused || repeats > MAX_REPEATS || !source.inTouch());
    }

    boolean refused() {
        return refused;
    }

    long bytes() {
        return bytes;
    }

    @Nullable
    ResumePoint point() {
        return point;
    }

    String source() {
        return source.seat;
    }

    long sourceTerm() {
        return sourceTerm;
    }

    Store.Installation installation() {
        return installation;
    }

    void onPart(CheckpointPart part) {
        if (part.id() != id || part.part() < handedOver || part.part() >= asked || complete) {
            return;
        }
        if (part.content() == null) {
            refused = true;
            return;
        }
        sourceTerm = Math.max(sourceTerm, part.term());
        arrived.put(part.part(), part.content());
        for (byte[] next = arrived.remove(handedOver); next != null; next = arrived.remove(handedOver)) {
            if (next.length == 0) {
                complete = true;
                return;
            }
            handedOver++;
            repeats = 0;
            repeatAt = context.now() + context.intervals.patience();
            long nanos = next.length * 1_000_000_000L / context.settings.sizes().checkpointBytesPerSecond();
            throttledUntil = Math.max(throttledUntil, context.now() - nanos) + nanos;
            bytes += next.length;
            if (point == null) {
                installation.write(next, () -> written++);
            } else {
                ByteSource in = new ByteSource(next);
                point = ResumePoint.read(in);
                installation.amend(new WriteBatch().readAll(in), () -> written++);
            }
        }
    }

    /** Asks for what is due, and returns when it next has work. */
    long poll() {
        long now = context.now();
        if (complete) {
            return Long.MAX_VALUE;
        }
        if (now >= repeatAt) {
            repeats += asked > handedOver ? 1 : 0;
            asked = handedOver;
            repeatAt = now + context.intervals.patience();
        }
        if (now < throttledUntil) {
            return throttledUntil;
        }
        // The request for the first part makes the source create the checkpoint, so no other is sent until that part
        // has come.
        for (int upTo = handedOver == 0 ? 1 : written + PARTS_AHEAD; asked < upTo; asked++) {
            byte[] resumeAt = point == null || asked > 0
                    ? new byte[0]
                    : point.write(new ByteSink()).toByteArray();
            context.send(source.seat, Lane.CONTROL, new CheckpointPull(id, atLeast, asked, resumeAt));
        }
        return repeatAt;
    }
}
