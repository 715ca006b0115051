package io.twinlog.cluster.disklog;

import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.PeerMessage.BadCheckpoint;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Lane;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.raft.Raft;
import java.util.Arrays;
import java.util.HashSet;
import java.util.Optional;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Tries one source after another until a {@link CheckpointFetch} is complete. Each goes on where the last one failed, if it can. */
final class CheckpointSeeker {
    private static final Logger LOG = NodeLog.of(CheckpointSeeker.class);

    /** A source may only be behind or busy. After this many refusals the copy starts again from its first byte. */
    private static final int MOST_REFUSALS = 5;

    private final ClusterContext context;
    private final DiskMachine machine;
    private final Peers peers;

    /** The sources that gave no sound checkpoint. They are asked again once no other is left. */
    private final Set<String> suspects = new HashSet<>();

    private @Nullable CheckpointFetch fetch;
    /** The source of the last fetch. A checkpoint may still prove damaged once its fetch is complete. */
    private @Nullable String source;

    private long tryAgainAt;

    /** What a failed fetch has left, between two fetches. */
    private Store.@Nullable Installation unfinished;

    /** Null until the store has said how much of that is of use. */
    private @Nullable ResumePoint point;

    private int refusals;

    CheckpointSeeker(ClusterContext context, Peers peers, DiskMachine machine) {
        this.machine = machine;
        this.context = context;
        this.peers = peers;
    }

    void onPart(CheckpointPart part) {
        if (fetch != null) {
            fetch.onPart(part);
        }
    }

    /** For a member that needs a copy. Returns when it next has work. */
    long poll(Raft raft, Consumer<CheckpointFetch> onComplete) {
        // After a failure no source may be ahead of us, and none can get ahead if the majority needs us.
        return poll(raft.log().commitIndex() + 1, _ -> true, raft::abandonCopy, onComplete);
    }

    /** For a disk that has no member until the copy has come. */
    long poll(LostTables lost, Consumer<CheckpointFetch> onComplete) {
        return poll(lost.leastIndex, lost::isSource, () -> {}, onComplete);
    }

    private long poll(long atLeast, Predicate<Peer> allowed, Runnable onFailure, Consumer<CheckpointFetch> onComplete) {
        if (fetch != null && fetch.failed()) {
            Coverage.DISK_COPY_SOURCE_FAILED.mark();
            LOG.debug("A checkpoint's source failed");
            suspects.add(fetch.source());
            keepRemains(fetch);
            tryAgainAt = context.now() + context.intervals.heartbeat();
            onFailure.run();
        }
        if (fetch == null) {
            if (context.now() < tryAgainAt) {
                return tryAgainAt;
            }
            if (unfinished != null && point == null) {
                return Long.MAX_VALUE;
            }
            Peer chosen = peers.chooseSource(
                    peer -> peer.standing().diskPhase() == DiskPhase.ACTIVE
                            && peer.standing().diskHealthy()
                            && allowed.test(peer)
                            && !suspects.contains(peer.seat),
                    peer -> peer.standing().diskCaughtUp() && !peer.standing().leadsDisk());
            if (chosen == null) {
                suspects.clear();
                tryAgainAt = context.now() + context.intervals.urgent();
                return tryAgainAt;
            }
            source = chosen.seat;
            fetch = new CheckpointFetch(
                    context,
                    chosen,
                    atLeast,
                    unfinished != null ? unfinished : context.ports.tableStore().install(),
                    point);
            unfinished = null;
            point = null;
        }
        CheckpointFetch running = fetch;
        if (!running.complete()) {
            return running.poll();
        }
        fetch = null;
        refusals = 0;
        if (running.point() != null) {
            Coverage.DISK_COPY_RESUMED.mark();
        }
        onComplete.accept(running);
        return 0;
    }

    private void keepRemains(CheckpointFetch failed) {
        refusals += failed.refused() ? 1 : 0;
        if (refusals > MOST_REFUSALS || (failed.point() == null && failed.bytes() == 0)) {
            abandon();
            return;
        }
        fetch = null;
        unfinished = failed.installation();
        point = failed.point();
        if (point == null) {
            unfinished.salvage(remains -> {
                if (failed.installation().equals(unfinished)) {
                    remains.flatMap(kept -> pointOf(kept, failed.bytes()))
                            .ifPresentOrElse(found -> point = found, this::abandon);
                }
            });
        }
    }

    private Optional<ResumePoint> pointOf(Store.Remains remains, long bytes) {
        return remains.state().stream()
                .filter(row -> remains.end()[0] >= StoreKeys.ROWS && Arrays.equals(row.key(), DiskTables.APPLIED))
                .map(row -> LogMark.read(new ByteSource(row.value())))
                .map(applied -> new ResumePoint(
                        remains.end(),
                        applied,
                        Math.min(applied.index(), machine.firstHeldBack(remains.state())) - 1,
                        applied.index(),
                        bytes))
                .findFirst();
    }

    /** The source cannot know of damage in files that it only passes on, so it is told. */
    void onBadCopy() {
        if (source != null) {
            LOG.warn("The fetch from {} ends, and another source is preferred for the next", source);
            suspects.add(source);
            context.send(source, Lane.CONTROL, new BadCheckpoint());
        }
    }

    void abandon() {
        if (fetch != null) {
            fetch.installation().abandon();
            fetch = null;
        } else if (unfinished != null) {
            unfinished.abandon();
            unfinished = null;
            point = null;
        }
        refusals = 0;
    }
}
