package io.twinlog.cluster.disklog;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Boots;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.DiskReport;
import io.twinlog.cluster.messages.DiskTestimony.Trust;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.Sighting;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import io.twinlog.raft.RaftLog;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import java.util.stream.LongStream;
import java.util.stream.Stream;

/**
 * What the other seats' answers, at one moment, prove to a disk that may be an old copy. A <em>floor</em> is a position
 * that is at or beyond every entry that the disk may have helped to commit. {@code journal/old-disks.md} has the argument.
 */
final class RecoveryQuorum {
    private record Log(
            Member disk,
            Position last,
            Configuration voters,
            Trust trust,
            boolean leads,
            Boots boots,
            List<Sighting> sightings,
            boolean restored) {
        static Log of(Peer peer) {
            DiskReport disk = peer.report().disk();
            return new Log(
                    peer.disk(),
                    disk.last(),
                    disk.configuration(),
                    peer.report().diskTestimony().trust(),
                    peer.standing().leadsDisk(),
                    disk.boots(),
                    disk.sightings(),
                    peer.report().diskRestored());
        }

        /** Whether it saw a start of the other disk which that one does not record, and so is the later state. */
        boolean postdates(Log other) {
            return sightings.stream()
                    .anyMatch(seen ->
                            seen.disk().equals(other.disk) && other.boots.lacks(seen.bootCount(), seen.bootId()));
        }
    }

    private static final Comparator<Log> BY_LAST = Comparator.comparing(Log::last);

    private final ClusterContext context;
    private final List<String> seats;
    private final Log own;
    private final boolean amongStrangers;
    /** The seats that the settings or another seat name. Any may have been added since this folder was copied. */
    private final List<String> listed;

    private final Predicate<Peer> knowsOurBoot;
    private final List<String> declaredLost;
    /** Whether an operator has declared any seat lost, even if that cannot be heeded yet. */
    private final boolean hasDeclaration;

    private final boolean selfUp;
    /** The peers that have read their disks, and have answered since every process that we hear was started. */
    private final List<Peer> answering;
    /** The answering peers that hold a log of our cluster. */
    private final List<Peer> witnesses;

    RecoveryQuorum(
            ClusterContext context,
            Peers peers,
            BootCheck boot,
            RaftLog log,
            Trust trust,
            List<String> declaredHere,
            boolean selfUp,
            boolean restored) {
        this.context = context;
        this.seats = peers.seatsNotRemoved();
        this.own =
                new Log(boot.disk, log.last(), log.configuration(), trust, false, boot.boots, boot.sightings, restored);
        this.amongStrangers = boot.amongStrangers;
        this.knowsOurBoot = peer -> trust != Trust.SOUND || boot.isAnsweredBy(peer);
        // A leader that has restarted may have committed, after an earlier answer, an entry that it no longer holds.
        long since = peers.heard().stream().mapToLong(Peer::firstHeardAt).reduce(boot.begunAt, Math::max);
        List<Peer> fresh = peers.heard().stream()
                .filter(peer -> peer.answeredAfter() > since)
                .toList();
        List<String> declared = Stream.concat(
                        declaredHere.stream(),
                        fresh.stream()
                                .filter(Peer::inOurCluster)
                                .flatMap(peer -> peer.report().diskTestimony().declaredLost().stream()))
                .toList();
        this.selfUp = selfUp;
        this.hasDeclaration = !declared.isEmpty();
        this.answering = fresh.stream()
                .filter(peer -> peer.standing().diskPhase() != DiskPhase.OPENING)
                .filter(peer -> !(stalled(peer) && declared.contains(peer.seat)))
                .toList();
        this.witnesses = answering.stream()
                .filter(peer ->
                        peer.inOurCluster() && peer.standing().diskPhase().holdsLog())
                .toList();
        Stream<String> told = answering.stream()
                .filter(peer -> seats.contains(peer.seat) && !peer.hasOtherHistory())
                .flatMap(peer -> laterSeats(peer.report()));
        this.listed = Stream.concat(Seat.names(context.settings.seats()).stream(), told)
                .toList();
        // A minority cannot go on whatever it is told, and must not remember a word that it could not act on.
        // Nor can a majority whose era would have no number.
        boolean heeded = !declared.isEmpty()
                && canElect()
                && (Era.obstacle(peers).isEmpty() || goesOnWithoutUs() || anyoneLed());
        this.declaredLost = heeded ? declared : List.of();
    }

    /** A later configuration may be one that we do not take at second hand. That of a blank disk is its node's list of seats. */
    private Stream<String> laterSeats(NodeReport report) {
        boolean later = report.bootstrapConfig() == null
                || report.config().revision() > context.config().revision();
        return Stream.concat(report.strangers().stream(), later ? report.config().allSeats().stream() : Stream.empty());
    }

    /** Whether the disks that have answered could elect the newest log, once the old ones go on. */
    boolean canElect() {
        return canElect(newest(sources()).voters());
    }

    private boolean canElect(Configuration voters) {
        List<Member> able = logs(trust -> trust != Trust.FORKED).stream()
                .map(log -> log.trust() == Trust.OLD ? voterFor(log.disk(), voters) : log.disk())
                .toList();
        return voters.hasQuorum(able::contains);
    }

    /** The voter that this old disk should go on as. */
    Member ownVoter() {
        return voterFor(own.disk(), newest(sources()).voters());
    }

    /** A copy from before its seat's disk was rebuilt is as good as an old copy of the rebuilt disk, and takes its place. */
    private static Member voterFor(Member old, Configuration voters) {
        return voters.contains(old)
                ? old
                : voters.voters().stream()
                        .filter(voter ->
                                voter.seat().equals(old.seat()) && !voter.equals(ClusterConfig.dead(old.seat())))
                        .findAny()
                        .orElse(old);
    }

    /** Whether any disk has lately kept up with a leader, even one that this node cannot hear. */
    boolean anyoneFollows() {
        return witnesses.stream().anyMatch(peer -> peer.standing().diskCaughtUp());
    }

    boolean anyoneDeclaredLost() {
        return !declaredLost.isEmpty();
    }

    /** Leaves out an era that has given way, which would otherwise spread from here. */
    long highestTerm() {
        return witnesses.stream()
                .map(Peer::report)
                .filter(report -> report.diskTestimony().trust() != Trust.FORKED
                        || Era.of(report.diskTestimony().term())
                                <= Era.of(own.last().term()))
                .mapToLong(report -> Math.max(
                        report.diskTestimony().term(), report.disk().last().term()))
                .max()
                .orElse(0);
    }

    LongStream fences() {
        return witnesses.stream()
                .mapToLong(peer -> peer.report().diskTestimony().fence());
    }

    /** Where the log of the newest leader among the answers ends. */
    Optional<Position> leadersLast() {
        return witnesses.stream().map(Log::of).filter(Log::leads).map(Log::last).max(Comparator.naturalOrder());
    }

    boolean anyoneLed() {
        return witnesses.stream().anyMatch(peer -> peer.report().memoryLed());
    }

    /** Whether the memory log can elect a leader from those that answer, even if it has none at the moment. */
    boolean majorityIsUp() {
        List<String> up = answering.stream()
                .filter(peer -> peer.inOurEpoch() && peer.standing().up())
                .map(peer -> peer.seat)
                .toList();
        return context.config().hasMajority(seat -> seat.equals(context.name()) ? selfUp : up.contains(seat));
    }

    /** The seats that could still know more, and are not declared lost. A seat with a blank disk knows nothing. */
    List<String> unheard() {
        Configuration voters = newest(sources()).voters();
        List<String> heard = answering.stream()
                .filter(peer -> !witnesses.contains(peer) || stalled(peer) || knowsOurBoot.test(peer))
                .map(peer -> peer.seat)
                .toList();
        return Stream.of(seats, voters.members().stream().map(Member::seat).toList(), listedSeatsToAsk(voters))
                .flatMap(List::stream)
                .filter(seat -> !seat.equals(context.name()) && !heard.contains(seat) && !declaredLost.contains(seat))
                .distinct()
                .sorted()
                .toList();
    }

    /**
     * The cluster may have grown unknown to every witness, if they are few or may be old copies themselves. Only the settings
     * can tell then, and one seat's are enough.
     */
    private List<String> listedSeatsToAsk(Configuration voters) {
        return !amongStrangers && overlapsEveryMajority(confirmed(), voters.voters()) ? List.of() : listed;
    }

    /** Names the peers whose logs are ahead of ours, but whose disks cannot flush an election. */
    List<String> stalledAhead() {
        return witnesses.stream()
                .filter(peer -> stalled(peer) && peer.report().disk().last().compareTo(own.last()) > 0)
                .map(peer -> peer.seat)
                .toList();
    }

    /** The floor, if nobody is left to ask. A learner's log does not count: it proves no commit, and cannot be elected. */
    Optional<Position> floorFromEveryone() {
        if (!unheard().isEmpty()) {
            return Optional.empty();
        }
        List<Log> sources = sources();
        Configuration voters = newest(sources).voters();
        return Optional.of(sources.stream()
                .filter(log -> voters.contains(log.disk()) || log.leads())
                .map(Log::last)
                .max(Comparator.naturalOrder())
                .orElse(Position.START));
    }

    /** Whether enough witnesses could store a fence. One that too few store would depose the leader for nothing. */
    boolean canFence() {
        return floorFromOverlap(report -> !report.diskRefuses()).isPresent();
    }

    /** @param fence the term that a witness must have flushed, so that no earlier leader can commit with its help */
    Optional<Position> floorFromOverlap(long fence) {
        return floorFromOverlap(report -> report.diskTestimony().term() >= fence);
    }

    /**
     * The floor, once enough confirmed disks have stored the marker in its term. Their leader may speak for them, so that
     * one cut link keeps nobody out.
     *
     * @param marker an entry that its leader appended after this boot
     */
    Optional<Position> floorFromMarker(Position marker) {
        Predicate<NodeReport> stored = report -> report.diskTestimony().term() == marker.term()
                && report.disk().last().term() == marker.term()
                && report.disk().acknowledged() >= marker.index();
        return floorFromOverlap(stored)
                .or(() -> witnesses.stream()
                        .filter(peer -> !amongStrangers && knowsOurBoot.test(peer))
                        .filter(peer -> peer.report().vouching().speaksForMajority() && stored.test(peer.report()))
                        .map(leader -> newest(List.of(own, Log.of(leader))).last())
                        .findAny());
    }

    /**
     * The lowest floor that is shown by witnesses who overlap every majority, even one that this disk was part of. A disk
     * that is itself in doubt is no witness, since it may have forgotten the same commits.
     */
    private Optional<Position> floorFromOverlap(Predicate<NodeReport> fenced) {
        if (amongStrangers) {
            return Optional.empty();
        }
        List<Log> rising = witnesses.stream()
                .filter(knowsOurBoot)
                .filter(peer -> peer.report().vouching().confirmed() && fenced.test(peer.report()))
                .map(Log::of)
                .sorted(BY_LAST)
                .toList();
        List<Member> counted = new ArrayList<>();
        for (Log log : rising) {
            counted.add(log.disk());
            Log newest = newest(List.of(own, log));
            Configuration voters = newest.voters();
            if (overlapsEveryMajority(counted, voters.voters()) && overlapsEveryMajority(counted, voters.outgoing())) {
                return Optional.of(newest.last());
            }
        }
        return Optional.empty();
    }

    /** Whether the disks that are not known to be old make a majority, and so hold every commit between them. */
    boolean soundMajority() {
        List<Log> sound = logs(trust -> trust == Trust.SOUND);
        return !sound.isEmpty()
                && newest(sound)
                        .voters()
                        .hasQuorum(sound.stream().map(Log::disk).toList()::contains)
                && oldDisksAhead().noneMatch(this::prevails);
    }

    /** Only on an operator's word. Without that the others go on, and the old disk keeps its files. */
    private boolean prevails(Log old) {
        List<Member> later = logs(trust -> trust == Trust.SOUND).stream()
                .filter(sound -> sound.postdates(old))
                .map(Log::disk)
                .toList();
        return (old.restored() || hasDeclaration)
                && old.voters().contains(old.disk())
                && canElect(old.voters())
                && !overlapsEveryMajority(later, old.voters().voters());
    }

    /**
     * The old disks that may hold commits which all the others lack, since those may be still older copies. Two things rule
     * that out: confirmed disks that overlap every majority, or a majority that is up, and so has watched the disks.
     */
    private Stream<Log> oldDisksAhead() {
        return logs(trust -> trust == Trust.OLD).stream()
                .filter(this::isAheadOfTheSound)
                .filter(old -> !overlapsEveryMajority(confirmed(), old.voters().voters()) && !majorityIsUp());
    }

    /** Whether this old disk is one of those, though nobody is left to ask. */
    boolean mayHoldTheOnlyCopy() {
        return unheard().isEmpty() && oldDisksAhead().anyMatch(own::equals);
    }

    private boolean isAheadOfTheSound(Log log) {
        return logs(trust -> trust == Trust.SOUND).stream().allMatch(sound -> BY_LAST.compare(log, sound) > 0);
    }

    private List<Member> confirmed() {
        return witnesses.stream()
                .filter(peer -> peer.report().vouching().confirmed())
                .map(Peer::disk)
                .toList();
    }

    /** Whether there is a leader, with a majority of working disks that does not need ours. */
    boolean goesOnWithoutUs() {
        List<Member> working = witnesses.stream()
                .filter(peer -> peer.standing().diskPhase().inGroup()
                        && peer.report().diskTestimony().trust() == Trust.SOUND)
                .map(Peer::disk)
                .toList();
        return witnesses.stream()
                .map(Log::of)
                .anyMatch(log -> log.leads() && log.voters().hasQuorum(working::contains));
    }

    private List<Log> sources() {
        boolean soundOnly = soundMajority();
        List<Log> others = logs(trust -> trust == Trust.SOUND || (trust == Trust.OLD && !soundOnly));
        return others.isEmpty() ? List.of(own) : others;
    }

    private List<Log> logs(Predicate<Trust> trusted) {
        return Stream.concat(Stream.of(own), witnesses.stream().map(Log::of))
                .filter(log -> trusted.test(log.trust()))
                .toList();
    }

    private static Log newest(List<Log> logs) {
        return logs.stream().max(BY_LAST).orElseThrow();
    }

    private static boolean stalled(Peer peer) {
        return peer.standing().diskPhase().inGroup() && !peer.standing().diskHealthy();
    }

    private static boolean overlapsEveryMajority(List<Member> counted, List<Member> voters) {
        long others = voters.stream()
                .filter(voter -> !counted.contains(voter) && !voter.equals(ClusterConfig.dead(voter.seat())))
                .count();
        return others <= voters.size() / 2;
    }
}
