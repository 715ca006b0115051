package io.twinlog.node.leader;

import io.twinlog.node.sessions.DiskCommitQueue;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.execute.MemoryQuota;
import io.twinlog.transactions.locks.LockOwner;
import io.twinlog.transactions.locks.LockTable;
import io.twinlog.transactions.state.CallId;
import io.twinlog.transactions.state.ClientRecord;
import io.twinlog.transactions.state.CommitTime;
import io.twinlog.transactions.state.DiskCommand;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.ExpiryClock;
import io.twinlog.transactions.state.RequestVersions;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.agrona.collections.Long2LongHashMap;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Takes a disk or mixed transaction from its last read to its answer:
 *
 * <ol>
 *   <li>the memory log commits all that it read, or the disk log could keep the effect of a read that is later undone;
 *   <li>one disk entry holds both its parts: the commit point;
 *   <li>it is published in the memory log, in the order of the disk log, and only then do its locks go;
 *   <li>it is answered when the publish is committed. A keyed request also waits until the disk log has its version.
 * </ol>
 */
final class DiskCommits implements DiskCommitQueue {
    private static final int MAX_UNSETTLED = 50_000;
    private static final long BEAT_NANOS = TimeUnit.MILLISECONDS.toNanos(20);
    private static final int CALLERS_FOR_A_BEAT = 3;

    /** This much is worth a flush of its own. */
    private static final int FULL_BEAT_BYTES = 32 << 10;

    /** Publishing stops the workers, so they get a turn after this much. */
    private static final int PUBLISHED_AT_ONCE_BYTES = 64 << 10;
    /** A long turn earns more, or the workers could bring commits faster than these are published. */
    private static final long TURN_NANOS_PER_BYTE = 16;

    /** A commit that is on its way. The writes and the result are left out, since the log has its own copy of them. */
    private static final class Pending {
        final CallId call;
        final LockOwner locks;
        final MemoryQuota.Reserved reserved;
        final AdmissionQueue.Pass pass;
        final long submittedNanos;
        final int chainLength;
        Consumer<Reply> caller;

        Pending(Commit commit, long nowNanos, int chainLength) {
            this.chainLength = chainLength;
            this.call = commit.call();
            this.locks = commit.locks();
            this.reserved = commit.reserved();
            this.pass = commit.pass();
            this.submittedNanos = nowNanos;
            this.caller = commit.caller();
        }
    }

    private record Proposal(Pending pending, byte[] command) {}

    private final EngineContext context;
    private final long registration;
    private final Sequencer sequencer;
    private final LockTable locks;
    private final MemoryQuota room;
    private final OutcomeQuota outcomeRoom;

    /** For each client, a number that none of its disk commits is above. */
    private final Long2LongHashMap highestSequences = new Long2LongHashMap(0);

    private final Map<CallId, Pending> unanswered = new HashMap<>();
    private final Deque<Proposal> toPropose = new ArrayDeque<>();
    private final Long2ObjectHashMap<Pending> byIndex = new Long2ObjectHashMap<>();
    private final Pacer pacer;
    private final CommitChains chains = new CommitChains();
    private final RequestVersions requests = new RequestVersions();
    /** The answers to keyed requests, by the index of their commits. */
    private final NavigableMap<Long, List<Runnable>> awaitingSettlement = new TreeMap<>();

    private boolean settlementWanted;

    /** What has been submitted since the last proposal. */
    private long gatheredBytes;

    private boolean urgent;
    private long publishedThrough;
    /** When publishing last broke off, unless it has ended since. */
    private long yieldedNanos = Long.MAX_VALUE;

    private boolean keepsFormerTables;
    private boolean keepsThemThroughEras;
    private volatile String trouble = "";

    DiskCommits(EngineContext context, long registration, Sequencer sequencer, LockTable locks, MemoryQuota room) {
        this.room = room;
        this.pacer = new Pacer(BEAT_NANOS, CALLERS_FOR_A_BEAT, context.clock().nowNanos());
        context.disk().outcomes().keySet().forEach(this::noteSequence);
        this.outcomeRoom = new OutcomeQuota(context.clock(), context.settings().pendingBytes());
        context.disk().outcomes().forEach((call, outcome) -> {
            ClientRecord client = context.memory().outcomes().session(call.clientId());
            outcomeRoom.take(call.clientId(), client == null ? "" : client.principal(), outcome.result().length);
            outcomeRoom.onPublished(call.clientId(), outcome.result().length);
        });
        this.context = context;
        this.registration = registration;
        this.sequencer = sequencer;
        this.locks = locks;
        this.keepsFormerTables = context.disk().keepsFormerTables();
        this.keepsThemThroughEras = context.disk().keepsFormerTablesThroughEras();
        this.publishedThrough = context.memory().tail().publishedDiskIndex();
    }

    private void noteSequence(CallId call) {
        if (call.sequence() > highestSequences.get(call.clientId())) {
            highestSequences.put(call.clientId(), call.sequence());
        }
    }

    /** Zero if no disk commit of the client is on its way or on record. */
    long highestSequence(long clientId) {
        return highestSequences.get(clientId);
    }

    /** For a client whose record is gone, so that all of its resent calls are looked up anyway. */
    void forget(long clientId) {
        highestSequences.remove(clientId);
    }

    @Override
    public void checkDisks() {
        String why = trouble;
        if (!why.isEmpty()) {
            throw ErrorCode.OVERLOADED.failure("nothing can commit on disk, because " + why);
        }
    }

    @Override
    public boolean checkRoom(long clientId, String credential, int resultBytes) {
        if (outcomeRoom.admits(clientId, credential, resultBytes)) {
            return true;
        } else if (outcomeRoom.willAdmit(clientId, resultBytes)) {
            return false;
        }
        throw ErrorCode.OVERLOADED.failure("too many results of disk commits wait for their clients to confirm them");
    }

    @Override
    public void takeRoom(long clientId, String credential, int resultBytes) {
        // The store's own work leaves no outcome.
        if (clientId != 0) {
            outcomeRoom.take(clientId, credential, resultBytes);
        }
    }

    OutcomeQuota outcomeRoom() {
        return outcomeRoom;
    }

    /** Tells the workers what room the stages after the publish have. */
    private void noteRoom() {
        trouble = context.logs().diskTrouble();
        DiskState disk = context.disk();
        context.diskLine()
                .setOpen(disk.outboxBytes() <= context.settings().pendingBytes() / 2
                        && disk.unwrittenBytes() <= context.settings().pendingBytes() / 2
                        && disk.outbox().size() <= MAX_UNSETTLED
                        && !context.diskRows().isBacklogged());
    }

    @Override
    public void submit(Commit commit) {
        long now = context.clock().nowNanos();
        long clientId = commit.call().clientId();
        Pending pending = new Pending(commit, now, chains.lengthAt(clientId, now));
        unanswered.put(commit.call(), pending);
        noteSequence(commit.call());
        var command = new DiskCommand.Commit(
                registration, commit.call(), commit.result(), commit.schemaChange(), commit.writes(), timeNow());
        Proposal proposal = new Proposal(pending, command.encode());
        gatheredBytes += proposal.command.length;
        // The store's own work, such as building an index, makes one commit at a time.
        boolean skipsPause = clientId == 0
                || commit.schemaChange() != null
                || pending.chainLength >= CommitChains.SERIAL_LENGTH
                || gatheredBytes >= FULL_BEAT_BYTES;
        Runnable enqueue = () -> {
            toPropose.add(proposal);
            urgent |= skipsPause;
        };
        if (sequencer.isAllCommitted()) {
            enqueue.run();
        } else {
            sequencer.afterCommit(enqueue);
            if (skipsPause || pauseNanos(now) == 0) {
                sequencer.markUrgent();
            }
        }
    }

    private CommitTime timeNow() {
        if (context.logs().featureLevel() < FeatureLevel.RELEASE_0_6) {
            return CommitTime.UNKNOWN;
        }
        ExpiryClock expiry = context.memory().expiryClock();
        return new CommitTime(
                context.clock().wallMillis(),
                expiry.isRunning() && !expiry.tables().isEmpty() ? expiry.nowMillis() : 0,
                context.memory().committed().position());
    }

    /** The nanoseconds until the disk log's next beat; zero if there is no need to wait for it. */
    long pauseNanos(long nowNanos) {
        return urgent || locks.isContended() ? 0 : Math.max(pacer.pausedUntil(), nowNanos) - nowNanos;
    }

    /** If the call is on its way, sends its answer to this caller instead. */
    boolean redirect(CallId id, Consumer<Reply> caller) {
        Pending pending = unanswered.get(id);
        if (pending != null) {
            pending.caller = caller;
        }
        return pending != null;
    }

    /**
     * A reset would change the version of a commit that is not settled, and a keyed request must get the same one again. Any
     * change to the tables that it has locked comes later in the disk log than its settlement, so the answer still precedes that.
     * Meanwhile the caller is told that the call has committed, since the disks may hang.
     */
    void whenVersionIsFinal(long index, Consumer<Reply> caller, Runnable answer) {
        DiskCommand.Commit unsettled = context.disk().outbox().get(index);
        if (unsettled != null && requests.isKeyed(unsettled, context.memory().schema())) {
            awaitingSettlement.computeIfAbsent(index, _ -> new ArrayList<>(1)).add(answer);
            caller.accept(new Reply.AnswerTables(unsettled.call().sequence(), Schema.EMPTY));
            settlementWanted = true;
        } else {
            answer.run();
        }
    }

    void propose(Settler settler, long nowNanos) {
        if (settlementWanted) {
            settlementWanted = false;
            settler.settlePublished();
        }
        if (!toPropose.isEmpty()) {
            pacer.onProposed(toPropose.size(), unanswered.size(), nowNanos);
            gatheredBytes = 0;
            urgent = false;
            settler.settlePublished();
            boolean throughEras = context.logs().featureLevel() >= FeatureLevel.RELEASE_0_7;
            if (!keepsFormerTables || (throughEras && !keepsThemThroughEras)) {
                keepsFormerTables = true;
                keepsThemThroughEras = throughEras;
                context.logs().proposeDisk(new DiskCommand.KeepFormerTables(registration, throughEras).encode());
            }
        }
        while (!toPropose.isEmpty()) {
            Proposal proposal = toPropose.removeFirst();
            byIndex.put(context.logs().proposeDisk(proposal.command), proposal.pending);
        }
    }

    /** The nanoseconds until there is something to propose or to publish. */
    long waitNanos(long nowNanos) {
        if (context.disk().outbox().higherKey(publishedThrough) != null) {
            return 0;
        }
        return toPropose.isEmpty() && !settlementWanted ? Long.MAX_VALUE : pauseNanos(nowNanos);
    }

    /** Publishes committed disk entries that the memory log lacks, and always all those of earlier registrations. */
    void publish() {
        // This comes first, or the room that a publish frees would let the next call in before the outbox is counted.
        noteRoom();
        while (!awaitingSettlement.isEmpty()
                && awaitingSettlement.firstKey() <= context.disk().settledThrough()) {
            Objects.requireNonNull(awaitingSettlement.pollFirstEntry())
                    .getValue()
                    .forEach(Runnable::run);
        }
        long bytes = 0;
        long earnedBytes =
                yieldedNanos == Long.MAX_VALUE ? 0 : (context.clock().nowNanos() - yieldedNanos) / TURN_NANOS_PER_BYTE;
        yieldedNanos = Long.MAX_VALUE;
        for (var next : context.disk().outbox().tailMap(publishedThrough, false).entrySet()) {
            if (bytes >= Math.max(PUBLISHED_AT_ONCE_BYTES, earnedBytes)) {
                yieldedNanos = context.clock().nowNanos();
                return;
            }
            long index = next.getKey();
            DiskCommand.Commit commit = next.getValue();
            publishedThrough = index;
            Pending pending = byIndex.remove(index);
            if (pending != null && commit.schemaChange() != null) {
                sequencer.proposeIfAnswering();
            }
            long position = sequencer.publish(index, commit);
            sequencer.markUrgent();
            if (pending != null) {
                bytes += commit.writes().length;
                locks.release(pending.locks);
                room.release(pending.reserved);
                pending.pass.leave();
                byte[] result = commit.result();
                outcomeRoom.onPublished(pending.call.clientId(), result.length);
                sequencer.afterCommit(
                        () -> whenVersionIsFinal(index, pending.caller, () -> answer(pending, position, result)));
            }
            sequencer.proposeIfLarge();
        }
    }

    /** Frees the disk log's line at the end of the registration. */
    void stop() {
        unanswered.values().forEach(pending -> pending.pass.leave());
        context.diskLine().setOpen(true);
    }

    private void answer(Pending pending, long position, byte[] result) {
        CallId id = pending.call;
        unanswered.remove(id, pending);
        long now = context.clock().nowNanos();
        chains.onAnswered(id.clientId(), pending.chainLength, now);
        context.counters().countDiskCommit(now - pending.submittedNanos);
        pending.caller.accept(new Reply.Done(id.sequence(), context.memory().epoch(), position, result));
    }
}
