package io.twinlog.core.cluster.disk;

import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.membership.Peer;
import io.twinlog.core.cluster.membership.Peers;
import io.twinlog.core.cluster.messages.DiskPhase;
import io.twinlog.core.cluster.messages.PeerMessage.BadCheckpoint;
import io.twinlog.core.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.core.port.Coverage;
import io.twinlog.core.port.Lane;
import io.twinlog.core.port.NodeLog;
import io.twinlog.raft.Raft;
import java.util.HashSet;
import java.util.Set;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Tries one source after another until a {@link CheckpointFetch} is complete. */
final class CheckpointSeeker {
    private static final Logger LOG = NodeLog.of(CheckpointSeeker.class);

    private final Context context;
    private final Peers peers;

    /** The sources that gave no sound checkpoint. They are asked again once no other is left. */
    private final Set<String> suspects = new HashSet<>();

    private @Nullable CheckpointFetch fetch;
    /** The source of the last fetch. A checkpoint may still prove damaged once its fetch is complete. */
    private @Nullable String source;

    private long tryAgainAt;

    CheckpointSeeker(Context context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    void onPart(CheckpointPart part) {
        if (fetch != null) {
            fetch.onPart(part);
        }
    }

    /** Returns when it next has work. */
    long poll(Raft raft, Consumer<CheckpointFetch> onComplete) {
        if (fetch != null && fetch.failed()) {
            Coverage.DISK_COPY_SOURCE_FAILED.mark();
            LOG.debug("A checkpoint's source failed");
            suspects.add(fetch.source());
            abandon();
            tryAgainAt = context.now() + context.pace.heartbeat();
            // No source may be ahead of us, and none can get ahead if the majority needs us.
            raft.abandonCopy();
        }
        if (fetch == null) {
            if (context.now() < tryAgainAt) {
                return tryAgainAt;
            }
            Peer chosen = peers.chooseSource(
                    peer -> peer.standing().diskPhase() == DiskPhase.ACTIVE
                            && peer.standing().diskHealthy()
                            && !suspects.contains(peer.seat),
                    peer -> peer.standing().diskCaughtUp() && !peer.standing().leadsDisk());
            if (chosen == null) {
                suspects.clear();
                tryAgainAt = context.now() + context.pace.urgent();
                return tryAgainAt;
            }
            source = chosen.seat;
            fetch = new CheckpointFetch(context, chosen, raft.log().commitIndex() + 1);
        }
        CheckpointFetch running = fetch;
        if (!running.complete()) {
            return running.poll();
        }
        fetch = null;
        onComplete.accept(running);
        return 0;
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
        }
    }
}
