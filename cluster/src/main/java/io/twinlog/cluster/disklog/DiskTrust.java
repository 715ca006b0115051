package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Boots;
import io.twinlog.cluster.messages.DiskTestimony;
import io.twinlog.cluster.messages.DiskTestimony.Trust;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import io.twinlog.raft.Progress;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * How far this node trusts its own disk. The disk is current, or in {@link VoteFence}, or <em>barred</em> because it is known
 * to be old or forked. A barred disk takes no part, and keeps its files and its id until it is clear what should follow.
 */
public final class DiskTrust {
    private static final Logger LOG = NodeLog.of(DiskTrust.class);

    /** What a barred disk should do. */
    enum Fate {
        WAIT,
        /** The cluster goes on without it, so it can rejoin as a stranger. */
        REBUILD,
        /** The cluster cannot go on without old disks, and the operator wants it to. */
        RESUME
    }

    final FlushCounter flushCounter;
    private final ClusterContext context;
    private final Peers peers;
    private final Supplier<List<String>> declaredLost;
    private final BooleanSupplier up;
    private Trust trust = Trust.SOUND;
    /** Why the disk is barred; empty if it is not. */
    private String bar = "";

    private boolean declaredOld;
    private @Nullable VoteFence doubt;
    private List<String> awaited = List.of();
    private boolean outnumbered;
    private boolean electable;
    private boolean pardoned;
    private boolean wasAhead;
    /** The mark {@link LogKeys#SUSPECT}, which outlasts this machine's count, or zero. */
    private long suspectBoot;
    /** The first term of the era that this disk went on in, or zero. It spreads as a fence does. */
    private long eraTerm;

    public DiskTrust(ClusterContext context, Peers peers, Supplier<List<String>> declaredLost, BooleanSupplier up) {
        this.context = context;
        this.peers = peers;
        this.declaredLost = declaredLost;
        this.up = up;
        this.flushCounter = new FlushCounter(context.ports.logStore().flushCounter(context.name()));
        this.declaredOld = context.settings.diskRestored();
    }

    boolean barred() {
        return !bar.isEmpty();
    }

    String bar() {
        return bar;
    }

    boolean forked() {
        return trust == Trust.FORKED;
    }

    /**
     * Whether this disk took part only because an operator declared other seats lost. If one of those returns with
     * another history, that seat counts as the fork.
     */
    boolean pardoned() {
        return pardoned;
    }

    /** Whether a barred disk's files must outlast its rebuilding. */
    boolean mayHoldTheOnlyCopy() {
        return forked() || wasAhead;
    }

    /** Whether the other seats are told that the cluster may go on from this old disk. */
    boolean restored() {
        return trust == Trust.OLD && (declaredOld || !barred());
    }

    boolean inDoubt() {
        return doubt != null;
    }

    boolean confirmed() {
        return !inDoubt() && !barred();
    }

    /** Whether this node leads, and a majority of confirmed disks has stored all that it has committed. */
    boolean speaksForMajority(Raft raft) {
        if (!raft.isLeader() || !confirmed()) {
            return false;
        }
        List<Member> confirmed = peers.present().stream()
                .filter(peer ->
                        peer.heardSinceBreak() && peer.report().vouching().confirmed())
                .map(Peer::disk)
                .toList();
        List<Member> storing = raft.progress().stream()
                .filter(progress -> progress.acknowledged() >= raft.log().commitIndex())
                .map(Progress::member)
                .filter(confirmed::contains)
                .toList();
        return raft.log().configuration().hasQuorum(voter -> voter.equals(raft.self()) || storing.contains(voter));
    }

    boolean mayTakePart() {
        return doubt == null || doubt.mayTakePart();
    }

    long wantedEntry() {
        return doubt == null ? 0 : doubt.wantedEntry();
    }

    DiskTestimony testimony(long flushedTerm) {
        return new DiskTestimony(
                flushedTerm, trust, Math.max(eraTerm, doubt == null ? 0 : doubt.fence()), awaited, declaredLost.get());
    }

    /** Why the disk does not count in full, in one line; empty if it does. */
    String obstacle() {
        if (!barred()) {
            return doubt == null ? "" : "this node checks with the other seats that its disk has forgotten nothing";
        }
        String state = "this node's disk takes no part, because " + bar;
        if (!outnumbered) {
            return state + ". It is rebuilt once the other seats have a leader";
        }
        if (!electable && !forked()) {
            return state + ". Too few disks are left to make a majority. Go on from one with: twinlog recover";
        }
        if (declaredOld && !forked() && !Era.obstacle(peers).isEmpty()) {
            return state + ". It cannot go on yet: " + Era.obstacle(peers) + ", beside --disk-restored";
        }
        if (declaredOld && !forked()) {
            return state + ". Too few other disks are current, so the cluster is about to go on from the newest";
        }
        return state + ". Too few other disks are current to rebuild it. "
                + (forked()
                        ? "Choose one history with: twinlog recover"
                        : "To go on from the newest disk, start this node with --disk-restored");
    }

    /** For a disk that belongs to no cluster, or has been emptied. Nothing that was known of the last one holds. */
    void startAfresh() {
        trust = Trust.SOUND;
        bar = "";
        declaredOld = false;
        doubt = null;
        awaited = List.of();
    }

    /** For a disk that will never go on in its era. */
    void forgetEra() {
        eraTerm = 0;
    }

    /** Judges a disk whose new boot has been flushed. */
    void onBoot(DiskIdentity booted, DiskImage image, BootCheck boot) {
        doubt = null;
        awaited = List.of();
        pardoned = false;
        FlushCounter.Verdict verdict = flushCounter.judge(booted, image.flushCount());
        suspectBoot = image.suspectBoot();
        if (barred()) {
            // The store may have been reopened before it took the mark.
            markSuspect(booted.boots().count());
            return;
        }
        if (image.fork() != null) {
            barAsForked(image.fork().how());
        } else if (declaredOld) {
            barAsOld(booted, "the operator says that it was restored");
        } else if (verdict == FlushCounter.Verdict.OLD) {
            barAsOld(booted, "it is an old copy: this machine has seen a later state of it");
        } else if (suspectBoot != 0
                && Boots.eraOf(suspectBoot) == Boots.eraOf(booted.boots().count())) {
            barAsOld(booted, "it was known to be an old copy at an earlier start");
        } else if (verdict == FlushCounter.Verdict.CURRENT && !boot.amongStrangers) {
            flushCounter.vouchFor(booted, image.flushCount());
        } else {
            LOG.info("The other seats are asked whether this node's disk is current");
            doubt = new VoteFence(context, trust == Trust.OLD);
        }
    }

    void barAsOld(DiskIdentity disk, String reason) {
        flushCounter.condemn(disk);
        markSuspect(disk.boots().count());
        bar(Trust.OLD, reason);
    }

    void barAsForked(String how) {
        forgetEra();
        bar(Trust.FORKED, "its history has forked from the cluster's: " + how);
    }

    private void bar(Trust found, String reason) {
        LOG.warn("This node's disk takes no part for now, because {}", reason);
        trust = found;
        bar = reason;
        doubt = null;
        outnumbered = false;
        wasAhead = false;
    }

    Fate reviewBarred(BootCheck boot, RaftLog log) {
        RecoveryQuorum recoveryQuorum = hear(boot, log);
        if (recoveryQuorum.goesOnWithoutUs()) {
            return Fate.REBUILD;
        }
        List<String> unheard = recoveryQuorum.unheard();
        awaited = context.now() - boot.begunAt > context.intervals.silence() ? unheard : List.of();
        outnumbered = unheard.isEmpty() && !recoveryQuorum.soundMajority();
        electable = recoveryQuorum.canElect();
        wasAhead |= recoveryQuorum.mayHoldTheOnlyCopy();
        boolean ordered = (declaredOld || recoveryQuorum.anyoneDeclaredLost())
                && Era.obstacle(peers).isEmpty();
        // Seats that were added since the copy was made are known only once their beacons arrive.
        boolean listened = context.now() - context.startedAt >= context.intervals.patience();
        return outnumbered && electable && ordered && listened && !forked() && !recoveryQuorum.anyoneFollows()
                ? Fate.RESUME
                : Fate.WAIT;
    }

    /** The voter that a barred disk goes on as. */
    Member voterToResumeAs(BootCheck boot, RaftLog log) {
        return hear(boot, log).ownVoter();
    }

    /**
     * Lifts the bar. The disk's next boot is in doubt, and counts as old until it has caught up with the newest. Returns
     * the term that it must store first.
     */
    long resume(BootCheck boot, RaftLog log, long term) {
        beginEra(hear(boot, log), term);
        Coverage.OLD_DISKS_ACCEPTED.mark();
        LOG.warn("Too few disks are current, so the cluster goes on from the newest. Any later commits are lost");
        bar = "";
        declaredOld = false;
        flushCounter.forget();
        return eraTerm;
    }

    /** Disks that go on together share one era, so that the memory tables are reset once. */
    private void beginEra(RecoveryQuorum recoveryQuorum, long term) {
        long epoch = context.config().epoch().number();
        eraTerm = LongStream.concat(LongStream.of(eraTerm), recoveryQuorum.fences())
                .filter(begun -> Era.outranks(begun, epoch) && Era.of(begun) >= Era.of(term))
                .max()
                .orElseGet(() -> Era.firstTermAfter(
                        Math.max(term, recoveryQuorum.highestTerm()), epoch, Era.nextNumber(peers, flushCounter)));
    }

    void onMemberStarted(Raft raft) {
        if (doubt != null) {
            doubt.restrain(raft);
        }
    }

    /** Helps other disks out of their doubts, and this one out of its own. */
    void reviewMember(BootCheck boot, DiskIdentity disk, DiskMember member) {
        Raft raft = member.group.raft;
        peers.heard().stream().filter(Peer::inOurCluster).forEach(peer -> help(peer.report(), raft));
        if (doubt != null) {
            RecoveryQuorum recoveryQuorum = hear(boot, raft.log());
            if (isTakenOnTrust(boot, recoveryQuorum) || reviewDoubt(doubt, recoveryQuorum, raft)) {
                LOG.info("This node's disk counts as current");
                markSuspect(0);
                startAfresh();
                raft.setVotingFloor(Position.START);
                flushCounter.vouchFor(disk, member.flushCount());
                context.requestReview();
            }
        }
        member.group.touch();
    }

    /** A seat without the setting would count this disk as a witness, so all that answer must have it. */
    private boolean isTakenOnTrust(BootCheck boot, RecoveryQuorum recoveryQuorum) {
        return context.settings.trustDisks()
                && suspectBoot == 0
                && !boot.amongStrangers
                && recoveryQuorum.soundMajority()
                && peers.expected().stream()
                        .filter(Peer::heard)
                        .allMatch(peer -> peer.report().vouching().trustsDisks());
    }

    /** Returns whether the doubt is over. */
    private boolean reviewDoubt(VoteFence open, RecoveryQuorum recoveryQuorum, Raft raft) {
        open.review(recoveryQuorum, raft);
        awaited = open.awaited();
        // Nothing says that this disk is old, but only the seats that were declared lost could rule it out.
        // A memory log that still has a majority is not given up for that: its members have watched the disks.
        if (open.restsOnOperatorsWord()
                && !pardoned
                && trust == Trust.SOUND
                && !recoveryQuorum.goesOnWithoutUs()
                && !recoveryQuorum.anyoneLed()
                && !recoveryQuorum.majorityIsUp()) {
            beginEra(recoveryQuorum, raft.term());
            raft.advanceTerm(eraTerm);
        }
        pardoned = open.restsOnOperatorsWord();
        return open.isOver(raft);
    }

    private void markSuspect(long boot) {
        if (boot != suspectBoot) {
            suspectBoot = boot;
            WriteBatch mark = boot != 0
                    ? new WriteBatch()
                            .put(
                                    LogKeys.SUSPECT,
                                    new ByteSink().writeVarLong(boot).toByteArray())
                    : new WriteBatch().delete(LogKeys.SUSPECT);
            context.ports.logStore().write(mark, true, () -> {});
        }
    }

    private void help(NodeReport doubting, Raft raft) {
        long fence = doubting.diskTestimony().fence();
        if (!EraTransition.isNeedless(fence, raft, doubt == null, peers)) {
            raft.advanceTerm(fence);
        }
        if (raft.isLeader()
                && !raft.isHandingOver()
                && doubting.vouching().wantedEntry() == raft.log().lastIndex() + 1) {
            raft.proposeNothing();
        }
    }

    private RecoveryQuorum hear(BootCheck boot, RaftLog log) {
        return new RecoveryQuorum(context, peers, boot, log, trust, declaredLost.get(), up.getAsBoolean(), restored());
    }
}
