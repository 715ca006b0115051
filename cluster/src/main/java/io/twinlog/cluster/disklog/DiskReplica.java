package io.twinlog.cluster.disklog;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.DiskMachine;
import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.cluster.Provenance;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPart;
import io.twinlog.cluster.messages.PeerMessage.CheckpointPull;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.NodeLog;
import io.twinlog.ports.Store;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Message;
import io.twinlog.raft.Raft;
import io.twinlog.raft.RaftLog;
import java.util.HashSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Takes a node's disk through its {@link DiskPhase phases}: reads it, finds its cluster, has it checked, runs its member
 * of the disk group, and starts again with a checkpoint or a new id when it must.
 */
public final class DiskReplica {
    private static final Logger LOG = NodeLog.of(DiskReplica.class);
    private static final String OUTVOTED = "its tables were found to differ from a majority's";

    /** How far the replacement of {@link LostTables} has come. */
    private enum Mending {
        NONE,
        DECIDING,
        EMPTYING,
        FETCHING
    }

    public final DiskReporter reporter;

    private final ClusterContext context;
    private final Peers peers;
    private final DiskMachine machine;
    private final Witness witness;
    private final DiskTrust trust;
    private final Bootstrap founding;
    private final CheckpointSource checkpoints;
    private final WriteFailure writeFailure;
    private final CheckpointSeeker seeker;
    private final Generation life = new Generation();
    private final Stores stores;
    private final EraTransition eraTransition;
    public final RivalHistories rivalHistories;
    private final ForkResolver forkResolver;
    /** The seats that this process has seen in the cluster, or known to have left it, while its disk was current. */
    private final Set<String> seenSeated = new HashSet<>();

    private DiskPhase phase = DiskPhase.OPENING;

    private @Nullable DiskIdentity identity;
    /** What was read, until the member starts from it. */
    private @Nullable DiskImage image;

    private @Nullable RaftLog checkedLog;
    private @Nullable BootCheck bootCheck;
    private boolean bootAccepted;
    private @Nullable DiskMember member;
    private boolean joining;
    private int storedLevel;
    private int levelAsFound;
    private boolean lacksLineage;

    private @Nullable LogReplay replay;
    private @Nullable LostTables lostTables;
    private Mending mending = Mending.NONE;
    /** Whether lost tables were replaced since a member last ran. A disk that loses the copy too is given up. */
    private boolean tablesReplaced;

    private long condemnedDisk;
    /** The seat whose message the member was last offered before any halt at a fork. */
    private String lastSender = "";

    private long haltedAt = Long.MAX_VALUE;
    /** Damage that the disk can vote in spite of; empty if none is known. */
    private String unreadDamage = "";

    private boolean logDamaged;
    private boolean tablesDamaged;
    private long damageNotedAt;

    public DiskReplica(ClusterContext context, Peers peers, Witness witness, DiskTrust trust, DiskMachine machine) {
        this.context = context;
        this.peers = peers;
        this.machine = machine;
        this.witness = witness;
        this.founding = new Bootstrap(context, peers, trust.flushCounter);
        this.checkpoints = new CheckpointSource(context);
        this.writeFailure = new WriteFailure(context);
        this.seeker = new CheckpointSeeker(context, peers, machine);
        this.stores = new Stores(context.ports, life);
        this.eraTransition = new EraTransition(context, peers, stores);
        this.rivalHistories = new RivalHistories(context, peers, witness);
        this.forkResolver = new ForkResolver(context, peers, witness, rivalHistories);
        this.trust = trust;
        this.reporter = new DiskReporter(this, context, peers, witness, trust, writeFailure, founding);
        context.levels.onRise(this::keepLevel);
    }

    public DiskPhase phase() {
        if (member != null && !trust.mayTakePart()) {
            return DiskPhase.CHECKING;
        }
        return member != null && member.group.raft.needsCopy() ? DiskPhase.COPYING : phase;
    }

    /** Null until it may take part. Before that it only follows the fences that other disks ask for. */
    public @Nullable DiskMember member() {
        return trust.mayTakePart() ? member : null;
    }

    public boolean inDoubt() {
        return trust.inDoubt();
    }

    /**
     * The listed seats beyond the configuration. The other seats' settings may be as old as their folders. A list says nothing of a
     * removed seat once this process has been a current voter without it.
     */
    public List<String> strangers() {
        List<String> seated = peers.seatsNotRemoved();
        return Seat.names(context.settings.seats()).stream()
                .filter(seat -> !seated.contains(seat) && !seenSeated.contains(seat))
                .toList();
    }

    /** Whether the member may be given this message yet. */
    public boolean admits(String from, Message message) {
        if (member == null || member.group.raft.fork() != null) {
            return false;
        }
        lastSender = from;
        return eraTransition.admits(from, message, member.group.raft, !trust.inDoubt());
    }

    /** The seats that run another history on old copies of their disks, if they are a majority. */
    public List<String> oldMajority() {
        return forkResolver.oldMajority();
    }

    public boolean healthy() {
        return member != null && trust.mayTakePart() && !writeFailure.lasts() && !member.stalled();
    }

    /** Flushes a feature level that is higher than the stored one. Does nothing while the disk takes no part in the log. */
    public void storeLevel(int level, Runnable done) {
        if (member != null && identity != null && level > storedLevel) {
            identity = identity.atLeastAt(level);
            store(identity, done);
        }
    }

    /** The store keeps the order of writes, so the level is on the disk before any entry that needs it. */
    private void keepLevel() {
        storeLevel(context.levels.current(), () -> {});
    }

    /** Whether it holds part of the log as release 0.4 or an earlier one left it. */
    public boolean lacksLineage() {
        return lacksLineage;
    }

    /** For such a disk whose cluster has gone on without it. Nothing can show whether the two have one history. */
    public void rejoinEmpty() {
        lacksLineage = false;
        witness.forget();
        context.forgetForeseen();
        context.setLineage(Lineage.UNKNOWN);
        giveUpKeepingFiles("it is of release 0.4.0 or earlier, and the cluster was migrated without it");
    }

    private void open() {
        putDown();
        new DiskLoader(context, machine, life.during(this::onLoaded), life.during(this::onUnreadable)).start();
    }

    /** The tables may be a copy that has just come, with the damage of its source. */
    private void onUnreadable(String reason) {
        seeker.onBadCopy();
        giveUp(reason);
    }

    /**
     * The tables differ from those of a majority. Giving up takes several writes, so the verdict is first noted here, in
     * both stores, either of which may be failing, and for the other seats.
     */
    public void distrust(String reason) {
        if (member != null) {
            condemnedDisk = member.group.raft.self().id();
            witness.noteOutvoted(member.group.raft.self());
            // If neither store takes the note, the next process at least takes the disk for an old copy.
            trust.flushCounter.condemn(Objects.requireNonNull(identity));
            byte[] verdict = new ByteSink().writeLong(condemnedDisk).toByteArray();
            context.ports.logStore().write(new WriteBatch().put(LogKeys.CONDEMNED, verdict), true, () -> {});
            context.ports.tableStore().write(new WriteBatch().put(DiskTables.CONDEMNED, verdict), true, () -> {});
            giveUpKeepingFiles(reason);
        }
    }

    public void noteOutvoted(String seat, long diskId) {
        witness.noteOutvoted(seat, diskId);
    }

    /** A folder of release 0.5 may meet a verdict of that release, which let a copy vote with its source. */
    private boolean verdictsBind() {
        return member != null || levelAsFound >= FeatureLevel.RELEASE_0_6;
    }

    /** The seats hold a verdict against a disk's id for good, so the disk keeps its content under a new one. */
    private void rejoinAsSuspect() {
        LOG.warn(
                "This node's disk was outvoted. It keeps its tables until they are compared, and rejoins as a new voter");
        endBoot();
        identity = null;
        trust.forgetEra();
        Runnable rejoin = () -> begin(DiskIdentity.stranger(context.newId(), context.bootstrapConfig()));
        context.ports.tableStore().write(Provenance.markSuspect(), true, life.during(rejoin));
    }

    /** Whether the disk is in use although another seat remembers a verdict against it. */
    public boolean outvoted() {
        return member != null && bootCheck != null && bootCheck.outvoted();
    }

    public void onCheckpointPull(String from, CheckpointPull pull) {
        checkpoints.onPull(from, pull, writeFailure.lasts() || (hasUnreadDamage() && tablesDamaged) ? null : member());
    }

    public void onBadCheckpoint() {
        if (member != null) {
            context.ports.tableStore().examine();
        }
    }

    public void onCheckpointPart(CheckpointPart part) {
        seeker.onPart(part);
    }

    public void onFault(Store store, Store.Fault fault, String detail) {
        if (fault == Store.Fault.UNREAD_DAMAGE) {
            noteDamage(store, detail);
        } else if (fault != Store.Fault.CORRUPT) {
            if (fault == Store.Fault.BAD_COPY) {
                seeker.onBadCopy();
            }
            awaitReopening(store, detail);
        } else if (member != null && isVoter(member.group.raft)) {
            noteDamage(store, detail);
            // Once the tables are flushed, reopening reads no entry that they hold.
            context.ports.tableStore().write(new WriteBatch(), true, () -> {});
            awaitReopening(store, detail);
        } else if (stores.onDamage(store)) {
            onUnusable(store, "it is damaged: " + detail);
        }
    }

    private void onUnusable(Store store, String reason) {
        if (member != null || !store.equals(context.ports.tableStore()) || mending == Mending.FETCHING) {
            giveUp(reason);
        } else if (mending == Mending.NONE) {
            onTablesLost(reason, () -> giveUp(reason));
        }
    }

    /** @param giveUp for when the disk's vote is not to be kept */
    private void onTablesLost(String reason, Runnable giveUp) {
        ClusterSettings settings = context.settings;
        if (tablesReplaced
                || stores.areDoomed()
                || trust.barred()
                || settings.diskRestored()
                || settings.seats().size() == 1) {
            giveUp.run();
            return;
        }
        endBoot();
        mending = Mending.DECIDING;
        LostTables.read(
                context,
                peers,
                reason,
                giveUp,
                life.during(found -> found.filter(lost -> lost.identity.diskId() != condemnedDisk)
                        .ifPresentOrElse(this::keepVoteForNow, giveUp)));
    }

    private void keepVoteForNow(LostTables lost) {
        lostTables = lost;
        context.levels.adoptStored(lost.identity.level());
        context.join(Objects.requireNonNull(lost.identity.bootstrapConfig()));
        peers.forgetOtherClusters();
        context.requestReview();
    }

    private void reviewLostTables(LostTables lost) {
        if (mending != Mending.EMPTYING && lost.shouldGiveUp()) {
            lost.giveUp.run();
        } else if (mending == Mending.DECIDING && lost.isTimeToCopy()) {
            LOG.warn(
                    "The others need this disk's vote, so it keeps its log and replaces only its tables, because {}",
                    lost.reason);
            mending = Mending.EMPTYING;
            stores.emptyTables(() -> mending = Mending.FETCHING);
        }
    }

    /** Empty unless the disk has no tables, and keeps its vote. */
    Optional<LostTables> lostTables() {
        return Optional.ofNullable(lostTables);
    }

    private void noteDamage(Store store, String detail) {
        damageNotedAt = hasUnreadDamage() && writeFailure.lasts() ? damageNotedAt : context.now();
        tablesDamaged = (hasUnreadDamage() && tablesDamaged) || store.equals(context.ports.tableStore());
        logDamaged = hasDamagedLog() || store.equals(context.ports.logStore());
        LOG.error("This node's disk is damaged, and is rebuilt as soon as the others can spare its vote: {}", detail);
        unreadDamage = detail;
        checkpoints.releaseAll();
        context.requestReview();
    }

    /** The member stays: it still answers heartbeats, so memory transactions go on even with every disk full. */
    private void awaitReopening(Store failed, String detail) {
        writeFailure.begin(detail);
        if (member != null && failed.equals(context.ports.logStore())) {
            member.logFailed();
        }
        dropCheckpoints();
        context.requestReview();
    }

    private static boolean isVoter(Raft raft) {
        return raft.log().configuration().contains(raft.self());
    }

    /** Returns when it next has work. */
    public long poll() {
        if (!life.hasBegun()) {
            open();
        }
        LostTables lost = lostTables;
        if (lost != null && mending == Mending.FETCHING && !writeFailure.lasts()) {
            return seeker.poll(lost, fetched -> {
                tablesReplaced = true;
                install(fetched, lost.ballot);
            });
        }
        if (member == null) {
            return Long.MAX_VALUE;
        }
        Raft raft = member.group.raft;
        String fork = raft.fork();
        if (fork != null) {
            return onHalt(fork);
        }
        long next = member.poll();
        boolean fetching = raft.needsCopy() && !writeFailure.lasts();
        return fetching ? Math.min(next, seeker.poll(raft, fetched -> install(fetched, raft.ballot()))) : next;
    }

    /**
     * Raft sees that two histories differ, but not which should give way. A leader's entries can come before its beacon, so
     * the fork is marked only once their sender has answered and its lineage has shown nothing. Otherwise the member starts
     * again, with its log as it was, and {@link ForkResolver} decides.
     */
    private long onHalt(String how) {
        haltedAt = Math.min(haltedAt, context.now());
        Peer sender = peers.get(lastSender);
        if (sender.hasOtherHistory() || context.now() - haltedAt > context.intervals.patience()) {
            LOG.warn("The disk log starts again, because it met another history: {}", how);
            recover();
        } else if (sender.answeredAfter() >= haltedAt) {
            stopAtFork(new Fork(how));
        } else {
            return context.now() + context.intervals.urgent();
        }
        return 0;
    }

    public void review() {
        // The tables may be from before the last era, which the next must outrank whatever the clocks say.
        trust.flushCounter.noteEpoch(context.newestConfig().epoch().number());
        rivalHistories.review();
        writeFailure.review(this::mayReopen, this::recover);
        if (lostTables != null) {
            reviewLostTables(lostTables);
        }
        RaftLog log = log();
        if (identity != null && image != null && identity.bootstrapConfig() == null && !joining) {
            seekCluster(identity, image);
        }
        if (log == null || bootCheck == null) {
            return;
        }
        witness.follow(log.last());
        if (member != null) {
            context.setLineage(member.lineage(context.lineage()));
        }
        if (givesWay(bootCheck.disk, log.configuration())) {
            return;
        }
        String fork = trust.forked() ? null : eraTransition.review(log);
        if (fork != null) {
            stopAtFork(new Fork(fork));
            return;
        }
        if (!trust.barred() && eraTransition.isStranded(reporter.testimony().term(), log.last())) {
            giveUp("it began an era for an order that failed, and the cluster has gone on without that");
            return;
        }
        witness.review(log.configuration());
        DiskIdentity own = Objects.requireNonNull(identity);
        String exposure = bootCheck.exposure(log.last());
        if (exposure == null && member == null && bootCheck.isRefusedByEveryMajority(log.configuration())) {
            exposure = "other seats saw a start of this node that the disk does not record";
        }
        boolean outvoted = !trust.forked() && bootCheck.outvoted() && !bootCheck.rebuiltSinceOutvoted();
        if (outvoted && !verdictsBind()) {
            rejoinAsSuspect();
        } else if (outvoted && member == null) {
            // A disk that was only barred could be put back to work, as an old copy is.
            giveUpKeepingFiles(OUTVOTED);
        } else if (trust.barred()) {
            reviewBarred(own, bootCheck, log);
        } else if (exposure != null && !trust.pardoned()) {
            trust.barAsOld(own, "it is an old copy: " + exposure);
            context.requestReview();
            if (member != null) {
                recover();
            }
        } else if (member != null) {
            trust.reviewMember(bootCheck, own, member);
            tend(member);
        } else if (bootCheck.passed(log.last(), log.configuration())) {
            bootAccepted = true;
            identity = own.with(own.boots().accepted());
            store(identity, () -> {});
            startMember();
        }
    }

    /**
     * Reopening ends the member, and the next one takes part only after a majority has flushed. While full disks rule that
     * out, the present one keeps the leader in place, and with it the memory transactions.
     */
    private boolean mayReopen() {
        List<Peer> present = peers.present();
        List<String> able = present.stream()
                .filter(peer -> !peer.report().diskRefuses())
                .map(peer -> peer.seat)
                .toList();
        return member == null
                || member.group.raft.leader() == null
                || able.size() == present.size()
                || context.config().hasMajority(seat -> seat.equals(context.name()) || able.contains(seat));
    }

    /** Whether the disk finishes no writes, so that it could not help an election even if it were opened again. */
    public boolean refuses() {
        return writeFailure.lasts() ? !writeFailure.mended() : member != null && member.logStuck();
    }

    private boolean givesWay(Member own, Configuration voters) {
        Fork fork = hasGivenWay() ? null : forkResolver.find(voters).orElse(null);
        if (fork == null && !trust.forked()) {
            // Two lineages may be too far apart to be compared.
            fork = witness.unknownFellowVoter(own, voters)
                    .map(fellow -> new Fork(ForkResolver.beforeGrowth(fellow)))
                    .orElse(null);
        }
        if (fork == null) {
            return false;
        }
        if (fork.prevailing().isKnown() ? context.lineage().sharesConfigWith(fork.prevailing()) : member == null) {
            stopAtFork(fork);
        } else {
            exitAtFork(fork);
        }
        return true;
    }

    /** A fork that Raft found first is not enough: the node may still have the configuration of its own history. */
    private boolean hasGivenWay() {
        return image != null
                && image.fork() != null
                && image.fork().prevailing().isKnown();
    }

    private void reviewBarred(DiskIdentity own, BootCheck check, RaftLog log) {
        switch (trust.reviewBarred(check, log)) {
            case WAIT -> {}
            case REBUILD -> {
                if (trust.mayHoldTheOnlyCopy()) {
                    giveUpKeepingFiles(trust.bar());
                } else {
                    giveUp(trust.bar());
                }
            }
            case RESUME -> {
                long term = Objects.requireNonNull(image).ballot().term();
                DiskIdentity resumed = own.as(trust.voterToResumeAs(check, log).id());
                long eraTerm = trust.resume(check, log, term);
                endBoot();
                if (eraTerm > term) {
                    byte[] ballot = RaftCodec.encode(new Ballot(eraTerm, null));
                    context.ports.logStore().write(new WriteBatch().put(LogKeys.BALLOT, ballot), false, () -> {});
                }
                DiskIdentity next = resumed.with(check.nextEra(trust.flushCounter.highestBoot(resumed)));
                Runnable goOn = () -> store(next, this::open);
                if (check.outvoted()) {
                    // Nothing shows whether the copy was made before its row went wrong.
                    context.ports.tableStore().write(Provenance.markSuspect(), true, life.during(goOn));
                } else {
                    goOn.run();
                }
            }
        }
    }

    private void stopAtFork(Fork fork) {
        markFork(fork, this::open);
    }

    /** For a node whose configuration and memory tables belong to the other history too. Only the process's end is rid of those. */
    private void exitAtFork(Fork fork) {
        markFork(fork, () -> {
            throw new ForeignFolderException("its history has forked from the cluster's: " + fork.how()
                    + ". Start this node again, and it is rebuilt with its files kept");
        });
    }

    /** The mark is stored, so that a restart does not mix the two histories after all. */
    private void markFork(Fork fork, Runnable then) {
        trust.barAsForked(fork.how());
        witness.forget();
        endBoot();
        WriteBatch mark = new WriteBatch().put(LogKeys.FORK, fork.encode());
        context.ports.logStore().write(mark, true, life.during(then));
    }

    public void close() {
        life.end();
        checkpoints.releaseAll();
    }

    private void onLoaded(DiskImage loaded) {
        DiskIdentity found = loaded.identity();
        levelAsFound = found == null ? FeatureLevel.HIGHEST : found.level();
        BootstrapConfig bootstrapConfig = found == null ? null : found.bootstrapConfig();
        if (found != null && (bootstrapConfig != null || found.restoredFrom() != 0)) {
            context.levels.adoptStored(found.level());
        }
        if (loaded.restoredLevel() != 0) {
            context.levels.adoptStored(loaded.restoredLevel());
            if (bootstrapConfig != null && context.settings.seats().size() > 1) {
                // Two survivors may end at the same index with different rows, and would pass for one backup.
                throw new ForeignFolderException(
                        "its data folder was marked by twinlog recover. Start it with only itself in --seats");
            }
            if (bootstrapConfig != null && !loaded.entries().isEmpty()) {
                // A lone survivor cannot know which of its last entries were acknowledged, so it applies them all.
                replay(loaded, bootstrapConfig);
            } else {
                new Restoration(context, trust.flushCounter, machine, life).prepare(loaded, life.during(this::open));
            }
        } else if (found == null && loaded.header() == null) {
            begin(DiskIdentity.blank(context.newId(), 0));
        } else if (found == null || found.diskId() == 0) {
            LOG.warn("The disk tables have no log beside them, so they are set aside");
            emptyTables(bootstrapConfig);
        } else if (bootstrapConfig == null) {
            trust.startAfresh();
            identity = found;
            image = loaded;
            context.noteEpochAbove(loaded.epochAbove());
            enter(found.mayFound() ? DiskPhase.BLANK : DiskPhase.ORPHANED);
        } else {
            context.join(bootstrapConfig);
            if (loaded.fork() == null) {
                context.setLineage(loaded.lineage(bootstrapConfig));
            } else if (loaded.fork().prevailing().isKnown()) {
                context.giveWayTo(loaded.fork().prevailing());
            }
            peers.forgetOtherClusters();
            String mismatch = loaded.mismatch(bootstrapConfig);
            if (found.diskId() == condemnedDisk || found.diskId() == loaded.condemnedDisk()) {
                giveUpKeepingFiles(OUTVOTED);
            } else if (mismatch != null && loaded.header() == null) {
                onTablesLost(mismatch, () -> giveUpKeepingFiles(mismatch));
            } else if (mismatch != null) {
                giveUpKeepingFiles(mismatch);
            } else if (loaded.tailIsPartial() && loaded.tail() != null) {
                replay(loaded, bootstrapConfig);
            } else {
                boot(found, bootstrapConfig, loaded);
            }
        }
    }

    private void replay(DiskImage loaded, BootstrapConfig bootstrapConfig) {
        replay = new LogReplay(context, machine, loaded, bootstrapConfig);
        replay.run(this::open);
    }

    private void seekCluster(DiskIdentity homeless, DiskImage loaded) {
        DiskTables.Header restored = loaded.header();
        BootstrapConfig bootstrapConfig = founding.find(
                homeless, restored == null ? 0 : restored.config().epoch().number());
        if (bootstrapConfig != null) {
            joining = true;
            // While the bootstrap configuration is on its way to the disk, a founder that lost its own must not take
            // this one for blank.
            enter(DiskPhase.ORPHANED);
            boolean founder = bootstrapConfig.founders().contains(new Member(context.name(), homeless.diskId()));
            Coverage.CLUSTER_JOINED.mark();
            LOG.info("{} cluster {}", founder ? "Founding" : "Joining", Long.toHexString(bootstrapConfig.clusterId()));
            Runnable join = () -> store(homeless.joining(bootstrapConfig), this::open);
            if (!homeless.mayFound() && bootstrapConfig.restoredFrom() != 0) {
                // The files that it set aside may be later than the backup that this cluster began with.
                stores.keepSetAside(join);
            } else {
                join.run();
            }
        }
    }

    private void boot(DiskIdentity found, BootstrapConfig bootstrapConfig, DiskImage loaded) {
        // What a forked disk knows of the configuration and of other disks is from its own history, and must not
        // spread.
        if (loaded.fork() == null) {
            context.learn(loaded.headerFor(bootstrapConfig).config());
            DiskTables.amendmentsIn(loaded.entries()).forEach(context::foresee);
        }
        if (loaded.applied().index() > 0 || !loaded.entries().isEmpty()) {
            context.noteElection();
        }
        lacksLineage = context.levels.current() < FeatureLevel.RELEASE_0_5 && loaded.holdsLogOf(bootstrapConfig);
        witness.open(loaded.fork() == null ? loaded.sightings() : List.of());
        if (bootAccepted) {
            identity = found;
            image = loaded;
            startMember();
            return;
        }
        DiskIdentity booted = found.with(found.boots().attempt(context.newId()));
        store(booted, () -> {
            identity = booted;
            image = loaded;
            checkedLog = loaded.log(bootstrapConfig);
            bootCheck = new BootCheck(context, peers, booted, checkedLog, loaded.sightings());
            trust.onBoot(booted, loaded, bootCheck);
            enter(DiskPhase.CHECKING);
        });
    }

    private void startMember() {
        Member self =
                new Member(context.name(), Objects.requireNonNull(identity).diskId());
        member = new DiskMember(
                context,
                machine,
                self,
                Objects.requireNonNull(context.bootstrapConfig()),
                Objects.requireNonNull(image),
                trust.flushCounter,
                this::hasDamagedLog);
        trust.onMemberStarted(member.group.raft);
        image = null;
        checkedLog = null;
        tablesReplaced = false;
        keepLevel();
        enter(DiskPhase.ACTIVE);
    }

    private void tend(DiskMember running) {
        checkpoints.releaseIdle();
        if (!running.group.raft.needsCopy() && running.group.caughtUp()) {
            seeker.abandon();
        }
        running.truncateLog(peers.heard().stream()
                        .anyMatch(peer -> peer.standing().diskPhase() == DiskPhase.COPYING)
                || peers.expected().stream()
                        .anyMatch(peer -> peer.heard() && !peer.standing().diskCaughtUp()));
        if (!trust.inDoubt() && running.group.isSettledVoter() && running.group.caughtUp()) {
            running.eraseDroppedRows(peers.expected());
            stores.discardSetAside();
            context.forgetForeseen();
            seenSeated.addAll(context.config().allSeats());
            Seat.names(context.settings.seats()).stream()
                    .filter(context::wasSeat)
                    .forEach(seenSeated::add);
        }
        if (hasUnreadDamage() && othersCanCommit(running.group.raft.log().configuration())) {
            giveUp("it is damaged: " + unreadDamage);
        }
    }

    private boolean othersCanCommit(Configuration voters) {
        List<Member> working = peers.present().stream()
                .filter(peer -> peer.standing().diskHealthy() && peer.standing().diskCaughtUp())
                .filter(peer -> peer.report().disk().configuration().equals(voters))
                // Of two damaged disks, each might otherwise count on the other.
                .filter(peer -> peer.answeredAfter() > damageNotedAt)
                .filter(peer -> !peer.report().vouching().damaged()
                        || writeFailure.lasts()
                        || peer.seat.compareTo(context.name()) > 0)
                .map(Peer::disk)
                .toList();
        return !voters.isJoint() && voters.hasQuorum(working::contains);
    }

    /** The term is stored first: no leader older than the checkpoint's source may be told that we hold its entries. */
    private void install(CheckpointFetch fetched, Ballot ballot) {
        putDown();
        unreadDamage = "";
        Ballot next = fetched.sourceTerm() > ballot.term() ? new Ballot(fetched.sourceTerm(), null) : ballot;
        Runnable finish = () -> fetched.installation().finish(life.during(this::open));
        context.ports
                .logStore()
                .write(new WriteBatch().put(LogKeys.BALLOT, RaftCodec.encode(next)), true, life.during(finish));
    }

    /** For a disk whose content no other node may have. Its files stay until an operator deletes them. */
    private void giveUpKeepingFiles(String reason) {
        endBoot();
        stores.keepSetAside(() -> giveUp(reason));
    }

    /** The id goes first, with the log, so that a crash half way leaves no voter that has forgotten something. */
    private void giveUp(String reason) {
        Coverage.DISK_VOTE_GIVEN_UP.mark();
        LOG.warn(
                "This node's disk gives up its vote, sets its files aside and rejoins as a stranger, because {}",
                reason);
        identity = null;
        trust.startAfresh();
        trust.forgetEra();
        writeFailure.end();
        unreadDamage = "";
        stores.doomBoth();
        recover();
    }

    /** Starts from the files as a new process would, with a new boot to be checked. A doomed disk stays doomed. */
    private void recover() {
        endBoot();
        stores.reopen(this::open, () -> emptyTables(context.bootstrapConfig()));
    }

    private void emptyTables(@Nullable BootstrapConfig bootstrapConfig) {
        store(
                DiskIdentity.stranger(0, bootstrapConfig),
                stores.doomTables(() -> begin(DiskIdentity.stranger(context.newId(), bootstrapConfig))));
    }

    /** A new id has promised nothing, so nobody else needs to vouch for it. */
    private void begin(DiskIdentity fresh) {
        trust.startAfresh();
        trust.flushCounter.vouchFor(fresh, 0);
        store(fresh, this::open);
    }

    private void endBoot() {
        putDown();
        bootCheck = null;
        bootAccepted = false;
    }

    private void putDown() {
        life.end();
        eraTransition.interrupt();
        haltedAt = Long.MAX_VALUE;
        joining = false;
        image = null;
        lostTables = null;
        mending = Mending.NONE;
        enter(DiskPhase.OPENING);
        dropCheckpoints();
        if (replay != null) {
            replay.close();
            replay = null;
        }
        DiskMember running = member;
        member = null;
        if (running != null) {
            running.close();
        }
    }

    private void dropCheckpoints() {
        checkpoints.releaseAll();
        seeker.abandon();
    }

    /** Unlike {@link #member}, this gives one that may not take part yet. */
    @Nullable
    DiskMember startedMember() {
        return member;
    }

    @Nullable
    DiskIdentity identity() {
        return identity;
    }

    @Nullable
    DiskImage image() {
        return image;
    }

    private boolean hasDamagedLog() {
        return hasUnreadDamage() && logDamaged;
    }

    public boolean hasUnreadDamage() {
        return !unreadDamage.isEmpty();
    }

    @Nullable
    RaftLog log() {
        if (member != null) {
            return member.group.raft.log();
        }
        return phase == DiskPhase.CHECKING ? checkedLog : null;
    }

    private void enter(DiskPhase next) {
        phase = next;
        context.requestReview();
    }

    private void store(DiskIdentity next, Runnable done) {
        DiskIdentity stored = next.atLeastAt(context.levels.current());
        storedLevel = stored.level();
        context.ports
                .logStore()
                .write(new WriteBatch().put(LogKeys.IDENTITY, stored.encode()), true, life.during(done));
        // An older release reads that identity first, and refuses the folder.
        if (storedLevel >= FeatureLevel.RELEASE_0_6) {
            context.ports.logStore().useRedoLog();
        }
        if (storedLevel >= FeatureLevel.RELEASE_0_8) {
            context.ports.tableStore().keepPassingRowsApart();
        }
    }
}
