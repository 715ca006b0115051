package io.twinlog.cluster.disklog;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Boots;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.DiskReport;
import io.twinlog.cluster.messages.Sighting;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import io.twinlog.raft.RaftLog;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.stream.LongStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Decides, from what the other nodes remember, whether this disk is the one that they last saw. */
final class BootCheck {
    private static final int OPENING_PATIENCES = 3;

    final Member disk;
    final long begunAt;
    /**
     * Whether most seats in the settings are unknown to this voter's folder. It may then be the folder of another,
     * smaller cluster, or of this one before it grew, and only those seats can tell.
     */
    final boolean amongStrangers;

    /** What this disk remembered of the others when it was read. */
    final List<Sighting> sightings;

    private final ClusterContext context;
    private final Peers peers;
    final Boots boots;
    /** The last era that this log shows to have begun on a majority. Only after that does a lock manager propose anything. */
    private final long establishedEra;

    BootCheck(ClusterContext context, Peers peers, DiskIdentity booted, RaftLog log, List<Sighting> sightings) {
        Configuration voters = log.configuration();
        long established = LongStream.rangeClosed(log.commitIndex() + 1, log.lastIndex())
                .filter(index -> DiskTables.isEngineCommand(log.entry(index)))
                .reduce(log.commitIndex(), Math::max);
        this.establishedEra = Era.of(log.positionAt(established).term());
        this.context = context;
        this.peers = peers;
        this.sightings = sightings;
        this.disk = new Member(context.name(), booted.diskId());
        this.boots = booted.boots();
        this.begunAt = context.now();
        List<String> known = Stream.of(
                        peers.seatsAndForeseen().stream(),
                        Objects.requireNonNull(booted.bootstrapConfig()).seats().stream()
                                .map(Seat::name),
                        voters.members().stream().map(Member::seat),
                        sightings.stream().map(seen -> seen.disk().seat()))
                .flatMap(seats -> seats)
                .toList();
        this.amongStrangers = voters.contains(disk)
                && !ClusterConfig.first(context.settings.seats()).hasMajority(known::contains);
    }

    /** Why the disk must be an old copy, or null. A node that was out of reach at the start may tell much later. */
    @Nullable
    String exposure(Position last) {
        if (rebuiltSinceOutvoted()) {
            return "this seat's disk has been rebuilt since";
        }
        long lastIndex = last.index();
        for (Peer peer : witnesses()) {
            if (!Witness.speaksFor(peer, Era.of(last.term()))) {
                continue;
            }
            for (Sighting seen : peer.report().disk().sightings()) {
                if (!concernsUs(seen) || seen.outvoted()) {
                    continue;
                }
                if (boots.lacks(seen.bootCount(), seen.bootId())) {
                    return peer.seat + " saw a start of this node that the disk does not record";
                }
                if (seen.acknowledged() > lastIndex) {
                    return peer.seat + " knows that it held entry " + seen.acknowledged() + ", but it ends at "
                            + lastIndex;
                }
            }
        }
        return null;
    }

    /** Whether the check can never pass. The disk is then an old copy, even if its log ends in an era that they lack. */
    boolean isRefusedByEveryMajority(Configuration voters) {
        List<Member> refusing = witnesses().stream()
                .filter(peer -> refuses(peer) && Witness.speaksFor(peer, establishedEra))
                .map(Peer::disk)
                .toList();
        return !refusing.isEmpty() && !voters.hasQuorum(voter -> !refusing.contains(voter));
    }

    /** A witness flushes no boot of a disk that lacks one which it saw. */
    private boolean refuses(Peer peer) {
        return peer.report().disk().sightings().stream()
                .anyMatch(seen -> concernsUs(seen) && !seen.outvoted() && boots.lacks(seen.bootCount(), seen.bootId()));
    }

    /** Whether a seat remembers that this disk's tables differed from a majority's. */
    boolean outvoted() {
        return witnesses().stream().anyMatch(this::remembersVerdict);
    }

    /** Whether that verdict was carried out, so that this is a copy from some time before. */
    boolean rebuiltSinceOutvoted() {
        return witnesses().stream()
                .filter(this::remembersVerdict)
                .map(peer -> peer.report().disk().configuration())
                .filter(voters -> !voters.contains(disk))
                .flatMap(voters -> voters.voters().stream())
                .anyMatch(voter -> voter.seat().equals(disk.seat()) && !voter.equals(ClusterConfig.dead(disk.seat())));
    }

    private boolean remembersVerdict(Peer peer) {
        return peer.report().disk().sightings().stream().anyMatch(seen -> seen.outvoted() && concernsUs(seen));
    }

    private boolean concernsUs(Sighting seen) {
        return seen.disk().equals(disk) && Boots.eraOf(seen.bootCount()) >= Boots.eraOf(boots.count());
    }

    /**
     * Whether every seat in reach has had its say and a majority has flushed this boot. The voters may have changed while
     * this node was away, so those of the most up-to-date log count too.
     */
    boolean passed(Position last, Configuration voters) {
        if (peers.seated().stream().anyMatch(this::awaited) || mayBeSought(voters)) {
            return false;
        }
        List<Member> confirming = Stream.concat(
                        Stream.of(disk),
                        witnesses().stream().filter(this::isAnsweredBy).map(Peer::disk))
                .toList();
        return voters.hasQuorum(confirming::contains)
                || witnesses().stream()
                        .map(peer -> peer.report().disk())
                        .max(Comparator.comparing(DiskReport::last))
                        .filter(newest -> newest.last().compareTo(last) > 0)
                        .filter(newest -> newest.configuration().hasQuorum(confirming::contains))
                        .isPresent();
    }

    /** Starts a new era of boots, numbered above any boot in this seat that its machine or a node in reach has seen. */
    Boots nextEra(long seenByMachine) {
        return Boots.ofEraAfter(witnesses().stream()
                .flatMap(peer -> peer.report().disk().sightings().stream())
                .filter(seen -> seen.disk().seat().equals(disk.seat()))
                .mapToLong(Sighting::bootCount)
                .reduce(Math.max(boots.count(), seenByMachine), Math::max));
    }

    /**
     * Whether this is a lone voter that has only just restarted. Its disk may be from before other seats were added,
     * and it has nobody to ask, so it waits long enough for their beacons to arrive.
     */
    private boolean mayBeSought(Configuration voters) {
        return boots.count() > 1
                && voters.hasQuorum(disk::equals)
                && context.now() - context.startedAt < context.intervals.patience();
    }

    /**
     * Whether to wait for this peer's answer. A peer that is still reading its disk may be the only one that knows ours
     * to be old, so it gets longer. The wait still ends, because its disk may have hung.
     */
    private boolean awaited(Peer peer) {
        long waited = context.now() - begunAt;
        if (!peer.inTouch()) {
            return !peer.refusing() && waited < context.intervals.silence();
        }
        return peer.report().disk().diskId() == 0 && waited < OPENING_PATIENCES * context.intervals.patience();
    }

    /**
     * Whether the peer has flushed this boot, or refuses to for what it saw before the era. It forgets that when it enters
     * the era, which it may be able to do only from this disk.
     */
    boolean isAnsweredBy(Peer peer) {
        return Objects.requireNonNull(peer.lastBeacon()).witnessedBoot() == boots.current()
                || (refuses(peer) && !Witness.speaksFor(peer, establishedEra));
    }

    private List<Peer> witnesses() {
        return peers.heard().stream().filter(Peer::inOurCluster).toList();
    }
}
