package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Position;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.util.List;
import org.slf4j.Logger;

/**
 * Restrains a member whose disk may be an old copy. It takes no part until a {@link RecoveryQuorum} gives it a floor. From then
 * on it votes only in new terms and for no log behind the floor. The doubt ends when its own log has reached the floor.
 */
final class VoteFence {
    private static final Logger LOG = NodeLog.of(VoteFence.class);
    private static final Position NO_FLOOR = new Position(Long.MAX_VALUE, Long.MAX_VALUE);

    private static final int PATIENCES_FOR_MARKER = 3;

    private final ClusterContext context;
    /** Whether the disk is known to be old. Others may be too, so no overlap is enough until they have a leader and a majority. */
    private final boolean needsEveryone;

    private Position floor = NO_FLOOR;
    /** The last term in which the disk may have voted. */
    private long spentTerm;

    private boolean restsOnOperatorsWord;
    private long fence;
    /** The entry that a working leader has yet to append. It serves as a fence, and costs no election. */
    private Position marker = Position.START;

    private long stuckSince = Long.MAX_VALUE;
    private List<String> awaited = List.of();

    VoteFence(ClusterContext context, boolean needsEveryone) {
        this.context = context;
        this.needsEveryone = needsEveryone;
    }

    boolean mayTakePart() {
        return !floor.equals(NO_FLOOR);
    }

    /** Whether the floor leaves out seats that were declared lost. */
    boolean restsOnOperatorsWord() {
        return restsOnOperatorsWord;
    }

    long fence() {
        return fence;
    }

    long wantedEntry() {
        return mayTakePart() ? 0 : marker.index();
    }

    List<String> awaited() {
        return awaited;
    }

    void review(RecoveryQuorum recoveryQuorum, Raft raft) {
        stuckSince = raft.leader() != null ? Long.MAX_VALUE : Math.min(stuckSince, context.now());
        recoveryQuorum.floorFromEveryone().ifPresent(found -> {
            if (!mayTakePart()) {
                spentTerm = Math.max(spentTerm, recoveryQuorum.highestTerm());
            }
            restsOnOperatorsWord |= recoveryQuorum.anyoneDeclaredLost() && found.compareTo(floor) < 0;
            lowerFloor(found);
        });
        boolean overlap = !needsEveryone && recoveryQuorum.canFence();
        if (!mayTakePart() && (!needsEveryone || recoveryQuorum.goesOnWithoutUs())) {
            followMarker(recoveryQuorum);
        }
        // No leader feeds a node that has lost its seat, so that is no reason to depose one.
        boolean leftOut = !context.config().allSeats().contains(context.name())
                && recoveryQuorum.leadersLast().isPresent();
        if (leftOut) {
            stuckSince = Long.MAX_VALUE;
        }
        if (overlap && fence == 0 && isStuckFor(timeBeforeFence(recoveryQuorum))) {
            // A candidate needs a majority in the term before its own, so this disk cannot have voted in any term
            // beyond the fence.
            fence = Math.max(raft.term(), recoveryQuorum.highestTerm()) + 1;
            spentTerm = fence;
            Coverage.DISK_TERM_FENCED.mark();
            LOG.info("Not every seat can vouch for this node's disk, so the disk log moves on to term {}", fence);
        }
        if (fence != 0) {
            recoveryQuorum.floorFromOverlap(fence).ifPresent(this::lowerFloor);
        }
        restrain(raft);
        List<String> unheard = recoveryQuorum.unheard();
        boolean stuck = isStuckFor(mayTakePart() ? context.intervals.patience() : context.intervals.silence());
        awaited = !stuck ? List.of() : unheard.isEmpty() ? recoveryQuorum.stalledAhead() : unheard;
    }

    /**
     * A candidate that holds a forgotten vote stood before this boot. It lacks the marker, so it cannot be elected once
     * witnesses who overlap every majority have stored that.
     */
    private void followMarker(RecoveryQuorum recoveryQuorum) {
        recoveryQuorum
                .leadersLast()
                .filter(last -> last.term() > marker.term())
                .ifPresent(last -> marker = new Position(last.index() + 1, last.term()));
        if (marker.index() > 0) {
            recoveryQuorum.floorFromMarker(marker).ifPresent(found -> {
                spentTerm = Math.max(spentTerm, marker.term());
                lowerFloor(found);
            });
        }
    }

    /** A fence deposes the leader, so one that works is given time to be heard, and to spread the marker. */
    private long timeBeforeFence(RecoveryQuorum recoveryQuorum) {
        if (!mayTakePart() && recoveryQuorum.leadersLast().isPresent()) {
            return PATIENCES_FOR_MARKER * context.intervals.patience();
        }
        return mayTakePart() || recoveryQuorum.anyoneLed() ? context.intervals.patience() : context.intervals.silence();
    }

    private boolean isStuckFor(long nanos) {
        return context.now() - stuckSince > nanos;
    }

    /** Call this for each new member, before it does anything. */
    void restrain(Raft raft) {
        raft.setVotingFloor(floor);
        raft.abstainThrough(spentTerm);
    }

    /** Whether the disk now holds all that it may have forgotten. */
    boolean isOver(Raft raft) {
        RaftLog log = raft.log();
        return raft.ballotDurable() && log.positionAt(raft.durableIndex()).compareTo(floor) >= 0;
    }

    /**
     * Keeps the lowest floor, since each is safe by itself. A lower one lets the disk vote when the node with the
     * newest log has gone.
     */
    private void lowerFloor(Position found) {
        if (!mayTakePart()) {
            stuckSince = Long.MAX_VALUE;
            context.requestReview();
        }
        if (found.compareTo(floor) < 0) {
            floor = found;
        }
    }
}
