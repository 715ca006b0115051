package io.twinlog.core.manager;

import io.twinlog.core.locks.LockOwner;
import io.twinlog.core.locks.LockTable;
import io.twinlog.core.state.CallId;
import io.twinlog.core.state.DiskCommand;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.transactions.LockingWorkspace;
import io.twinlog.core.transactions.Room;
import io.twinlog.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.Map;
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
 *   <li>it is answered when the publish is committed.
 * </ol>
 */
final class DiskCommits {
    private static final int MAX_UNSETTLED = 50_000;
    /** Unconfirmed results up to this size are taken even when those of others fill the budget. */
    private static final int SMALL_RESULT_BYTES = 1024;

    private static final long SMALL_RESULTS_BYTES = 8 << 20;

    /** What a node keeps for an outcome beside its result. */
    private static final int OUTCOME_BYTES = 128;

    private static final int LARGE_COMMIT_BYTES = 4 << 20;

    private static final class Pending {
        final DiskCommand.Commit commit;
        final LockOwner locks;
        final long growthBytes;
        final long heapBytes;
        final long submittedNanos;
        Consumer<Reply> caller;

        Pending(DiskCommand.Commit commit, LockingWorkspace workspace, Consumer<Reply> caller, long nowNanos) {
            this.submittedNanos = nowNanos;
            this.commit = commit;
            this.locks = workspace.owner();
            this.growthBytes = Math.max(0, workspace.growthBytes());
            this.heapBytes = locks.heapBytes() + commit.writes().length + commit.result().length;
            this.caller = caller;
        }
    }

    private final EngineContext context;
    private final long registration;
    private final Sequencer sequencer;
    private final LockTable locks;
    private final Room room;

    /** By client, a number that none of its disk commits is above. */
    private final Long2LongHashMap highestSequences = new Long2LongHashMap(0);

    private final Map<CallId, Pending> unanswered = new HashMap<>();
    private final Deque<Pending> toPropose = new ArrayDeque<>();
    private final Long2ObjectHashMap<Pending> byIndex = new Long2ObjectHashMap<>();
    private long publishedThrough;
    private int unpublished;
    private long unpublishedBytes;

    DiskCommits(EngineContext context, long registration, Sequencer sequencer, LockTable locks, Room room) {
        this.room = room;
        context.disk().outcomes().keySet().forEach(this::noteSequence);
        this.context = context;
        this.registration = registration;
        this.sequencer = sequencer;
        this.locks = locks;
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

    boolean hasRoomFor(long writtenBytes, int resultBytes) {
        DiskState disk = context.disk();
        long budget = context.settings().pendingBytes();
        // A commit is copied several times on its way, so large ones get less of the budget. That also leaves room for
        // small ones.
        long share = writtenBytes + resultBytes > LARGE_COMMIT_BYTES ? budget / 4 : budget;
        return unpublishedBytes + disk.outboxBytes() <= share
                && unpublished + disk.outbox().size() <= MAX_UNSETTLED
                && disk.outcomeBytes() + (long) OUTCOME_BYTES * disk.outcomes().size() <= budget + SMALL_RESULTS_BYTES
                && (resultBytes <= SMALL_RESULT_BYTES || disk.outcomeBytes() <= share)
                && !context.diskRows().isBacklogged();
    }

    /** From here on nothing wounds the transaction, times it out or refuses it. */
    void submit(Call call, LockingWorkspace workspace, byte[] result) {
        workspace.owner().startCommitting();
        CallId id = new CallId(call.clientId(), call.sequence());
        Pending pending = new Pending(
                new DiskCommand.Commit(registration, id, result, workspace.schemaChange(), workspace.takeWrites()),
                workspace,
                call.caller(),
                context.clock().nowNanos());
        unanswered.put(id, pending);
        unpublished++;
        unpublishedBytes += pending.heapBytes;
        room.reserve(pending.growthBytes);
        noteSequence(id);
        if (sequencer.isAllCommitted()) {
            toPropose.add(pending);
        } else {
            sequencer.afterCommit(() -> toPropose.add(pending));
        }
    }

    /** If the call is on its way, sends its answer to this caller instead. */
    boolean redirect(CallId id, Consumer<Reply> caller) {
        Pending pending = unanswered.get(id);
        if (pending != null) {
            pending.caller = caller;
        }
        return pending != null;
    }

    void propose(Settler settler) {
        if (!toPropose.isEmpty()) {
            settler.settlePublished();
        }
        while (!toPropose.isEmpty()) {
            Pending pending = toPropose.removeFirst();
            byIndex.put(context.logs().proposeDisk(pending.commit.encode()), pending);
        }
    }

    boolean hasWork() {
        return !toPropose.isEmpty() || context.disk().outbox().higherKey(publishedThrough) != null;
    }

    /** Publishes every committed disk entry that the memory log lacks, those of earlier registrations too. */
    void publish() {
        context.disk().outbox().tailMap(publishedThrough, false).forEach((index, commit) -> {
            publishedThrough = index;
            long position = sequencer.publish(index, commit);
            Pending pending = byIndex.remove(index.longValue());
            if (pending != null) {
                locks.release(pending.locks);
                unpublished--;
                unpublishedBytes -= pending.heapBytes;
                room.reserve(-pending.growthBytes);
                sequencer.afterCommit(() -> answer(pending, position));
            }
            sequencer.proposeIfLarge();
        });
    }

    private void answer(Pending pending, long position) {
        CallId id = pending.commit.call();
        unanswered.remove(id, pending);
        context.counters().countDiskCommit(context.clock().nowNanos() - pending.submittedNanos);
        pending.caller.accept(
                new Reply.Done(id.sequence(), context.memory().epoch(), position, pending.commit.result()));
    }
}
