package io.twinlog.cluster.roles;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.CrashDetector;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.membership.RaftGroup;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Departure;
import io.twinlog.ports.NodeLog;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import java.time.Duration;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Holds up a planned stop for as long as it would lose the memory tables. A node first claims its turn, and goes only on
 * reports that were made after that. So of the nodes that go at about the same time, the last to claim has counted on
 * none of the others. Among those that claim together, the later names give way.
 */
final class StopGuard {
    private static final Logger LOG = NodeLog.of(StopGuard.class);
    /** A seat that has been silent for less than this may be running, with no wish to stop. */
    private static final long ABSENT_AFTER_NANOS = Duration.ofMinutes(1).toNanos();

    private static final int FEWEST_SEATS = 3;

    private final ClusterContext context;
    private final Peers peers;
    private final Members members;
    private final CrashDetector crashDetector;
    private Departure departure = Departure.NONE;
    private long changedAt;
    private @Nullable Runnable mayGo;
    private Predicate<String> staysAt = _ -> false;
    private List<String> loggedAbsent = List.of();

    StopGuard(ClusterContext context, Peers peers, Members members, CrashDetector crashDetector) {
        this.context = context;
        this.peers = peers;
        this.members = members;
        this.crashDetector = crashDetector;
    }

    Departure departure() {
        return departure;
    }

    boolean waits() {
        return mayGo != null;
    }

    /** The action must make the node say that it is stopping, before it sends another report. */
    void wish(Runnable whenSpare, Predicate<String> staysAt) {
        this.staysAt = staysAt;
        mayGo = whenSpare;
        announce(Departure.WISHED);
    }

    void review() {
        Runnable go = mayGo;
        if (go != null && decide()) {
            mayGo = null;
            go.run();
        }
    }

    private boolean decide() {
        if (!members.up() || context.config().allSeats().size() < FEWEST_SEATS || tablesAreLostAnyway()) {
            return true;
        }
        if (allAreToStop()) {
            announce(Departure.WITH_ALL);
            return true;
        }
        if (!canGoOn(peer -> !claims(peer) || peer.seat.compareTo(context.name()) > 0)) {
            announce(Departure.WISHED);
            explain();
            return false;
        }
        announce(Departure.CLAIMED);
        return canGoOn(peer -> !claims(peer) && peer.answeredAfter() >= changedAt);
    }

    private boolean canGoOn(Predicate<Peer> stays) {
        return Survivors.canElect(
                context.config(),
                peers.present().stream()
                        .filter(StopGuard::counts)
                        .filter(stays)
                        .collect(Collectors.toMap(peer -> peer.seat, Peer::report)));
    }

    /** Only a majority of confirmed disks can vouch for this node's when it is back. */
    private static boolean counts(Peer peer) {
        return holdsTables(peer)
                && peer.report().disk().votesFor(peer.seat)
                && peer.report().vouching().confirmed()
                && !peer.report().vouching().damaged();
    }

    private static boolean holdsTables(Peer peer) {
        return peer.heardSinceBreak()
                && peer.inOurEpoch()
                && peer.standing().up()
                && peer.standing().memoryWhole()
                && !peer.standing().stopping();
    }

    private static boolean claims(Peer peer) {
        return peer.report().departure() == Departure.CLAIMED;
    }

    private boolean tablesAreLostAnyway() {
        return !withThisNodeAMajority(this::mayVote);
    }

    /** The log names a new voter before that one's own report does. */
    private boolean mayVote(Peer peer) {
        RaftGroup memory = members.memoryGroup();
        if (memory == null) {
            return !peer.heard() || peer.up();
        }
        Configuration voters = memory.raft.log().configuration();
        if (peer.heard()) {
            return peer.up() || voters.contains(peer.process());
        }
        return (peer.lastBeacon() != null && peer.up() && !hasEnded(peer, peer.process()))
                || voters.members().stream()
                        .anyMatch(voter -> voter.seat().equals(peer.seat) && !hasEnded(peer, voter));
    }

    /** For a seat that is not heard. A refused connection shows nothing, since firewalls refuse connections too. */
    private boolean hasEnded(Peer peer, Member process) {
        return process.equals(ClusterConfig.dead(peer.seat))
                || crashDetector.anyoneSawDie(process)
                || (peer.lastBeacon() != null
                        && peer.process().equals(process)
                        && peer.standing().stopping());
    }

    private boolean allAreToStop() {
        List<Peer> known = peers.seated().stream()
                .filter(peer -> peer.lastBeacon() != null && peer.inOurCluster())
                .toList();
        if (known.stream().anyMatch(peer -> peer.inOurEpoch() && peer.report().departure() == Departure.WITH_ALL)) {
            return true;
        }
        return known.stream().filter(this::mayBeRunning).allMatch(StopGuard::isToStop)
                && peers.seated().stream().noneMatch(peer -> staysAt.test(context.addressOf(peer.seat)))
                && withThisNodeAMajority(
                        peer -> peer.heard() && peer.report().departure() != Departure.NONE && holdsTables(peer));
    }

    private boolean mayBeRunning(Peer peer) {
        return peer.heard()
                || (!hasEnded(peer, peer.process()) && context.now() - peer.answeredAfter() < ABSENT_AFTER_NANOS);
    }

    private static boolean isToStop(Peer peer) {
        return peer.report().departure() != Departure.NONE || peer.standing().stopping();
    }

    private boolean withThisNodeAMajority(Predicate<Peer> counts) {
        return context.config().hasMajority(seat -> seat.equals(context.name()) || counts.test(peers.get(seat)));
    }

    private void announce(Departure next) {
        if (next != departure) {
            departure = next;
            changedAt = context.now();
            peers.seated().forEach(peer -> peer.sendBeaconAt(0));
            context.requestReview();
        }
    }

    private void explain() {
        List<String> absent = peers.seated().stream()
                .filter(peer -> !counts(peer) || claims(peer))
                .map(peer -> peer.seat)
                .toList();
        List<String> why = absent.isEmpty() ? List.of("the others to reach each other") : absent;
        if (!why.equals(loggedAbsent)) {
            loggedAbsent = why;
            LOG.warn(
                    "Stopping now could empty the memory tables, so the node serves on and waits for {}. It also stops"
                            + " once every running node is told to, if those are a majority, or at a second signal",
                    String.join(", ", why));
        }
    }
}
