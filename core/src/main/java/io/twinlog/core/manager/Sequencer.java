package io.twinlog.core.manager;

import io.twinlog.core.locks.LockTable;
import io.twinlog.core.state.Cut;
import io.twinlog.core.state.DiskCommand;
import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.state.Writes;
import io.twinlog.core.transactions.DirectWorkspace;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Reply;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;

/**
 * The tail of the memory log. Transactions are added to an open entry, which is proposed at the end of the pass. Every
 * answer is held until the entry that was open when it was computed is committed: that commits all that the answer saw,
 * and confirms the lock manager in a round that began after the request arrived.
 */
final class Sequencer {
    /**
     * With this many entries on their way, a small one stays open until one of them commits. It costs a fraction of a
     * round trip, and it bounds the messages that every node must wake for.
     */
    private static final int SMALL_ENTRIES_IN_FLIGHT = 2;

    /**
     * After an entry the next stays open this long for each answer that it held, up to a limit. A lone caller's round trip
     * is longer than its pause, and a crowd's calls share fewer messages.
     */
    private static final long PAUSE_PER_ANSWER_NANOS = 40_000;

    private static final long LONGEST_PAUSE_NANOS = 250_000;

    /** An entry that was proposed, with the rows that it replaced and the state after it. */
    record Proposed(long index, byte[] entry, byte[] undo, Cut after, HeldAnswers answers) {}

    private final EngineContext context;
    private final MemoryState memory;
    private final long registration;
    private final ByteSink entry = new ByteSink(4096);
    private final ByteSink undo = new ByteSink(4096);
    private final Deque<Proposed> proposed = new ArrayDeque<>();
    private HeldAnswers open = new HeldAnswers();
    private int emptySize;
    private long proposedBytes;
    private long heldBytes;
    private long pausedUntilNanos = Long.MIN_VALUE;

    Sequencer(EngineContext context, long registration) {
        this.context = context;
        this.memory = context.memory();
        this.registration = registration;
        beginEntry();
    }

    /** The open entry, for records that change no table. */
    ByteSink entry() {
        return entry;
    }

    DirectWorkspace newDirectWorkspace(LockTable locks) {
        return new DirectWorkspace(memory, context.diskRows(), locks, entry, undo);
    }

    /** Large transactions are now refused. */
    boolean isBacklogged() {
        return Math.max(proposedBytes, heldBytes) > context.settings().pendingBytes();
    }

    /** All are. */
    boolean isFull() {
        return Math.max(proposedBytes, heldBytes) > 3 * context.settings().pendingBytes();
    }

    boolean isAllCommitted() {
        return memory.position() == memory.committed().position();
    }

    void hold(Consumer<Reply> caller, Reply reply) {
        noteOpened();
        heldBytes += open.add(caller, reply);
    }

    /** Runs the action when exactly the open entry is committed, or never. It must not propose. */
    void afterCommit(Runnable action) {
        noteOpened();
        open.add(action);
    }

    private void noteOpened() {
        if (open.isEmpty()) {
            open.openedNanos = context.clock().nowNanos();
        }
    }

    /** Orders a transaction that kept its memory writes private, and returns its position. */
    long commit(byte[] writes, long clientId, long sequence, byte[] result) {
        int writesStart = MemoryEntry.beginCommit(entry);
        MemoryEntry.endCommit(entry.writeRaw(writes), writesStart, clientId, sequence, result);
        memory.write(new Writes(new ByteSource(writes)), undo);
        return memory.takePosition();
    }

    /** Makes both parts of a disk commit visible together, and returns its position. */
    long publish(long diskIndex, DiskCommand.Commit commit) {
        MemoryEntry.publish(entry, diskIndex, context.disk().settledThrough(), commit);
        memory.publish(diskIndex, commit.schemaChange(), new Writes(new ByteSource(commit.writes())));
        memory.write(new Writes(new ByteSource(commit.writes())), undo);
        return memory.takePosition();
    }

    void proposeIfLarge() {
        if (entry.size() >= context.settings().batchBytes()) {
            propose();
        }
    }

    /** The nanoseconds until the open entry should be proposed; zero for now. */
    long waitNanos(long nowNanos) {
        boolean wanted = entry.size() > emptySize || !open.isEmpty();
        if (!wanted || proposed.size() >= SMALL_ENTRIES_IN_FLIGHT) {
            return Long.MAX_VALUE;
        }
        return nowNanos < pausedUntilNanos ? pausedUntilNanos - nowNanos : 0;
    }

    void propose() {
        pausedUntilNanos =
                context.clock().nowNanos() + Math.min(LONGEST_PAUSE_NANOS, open.count() * PAUSE_PER_ANSWER_NANOS);

        byte[] bytes = entry.toByteArray();
        proposed.add(new Proposed(context.logs().proposeMemory(bytes), bytes, undo.toByteArray(), memory.tail(), open));
        proposedBytes += bytes.length + (long) undo.size();
        open = new HeldAnswers();
        beginEntry();
    }

    private void beginEntry() {
        entry.clear();
        undo.clear();
        MemoryEntry.begin(entry, registration, memory.position());
        emptySize = entry.size();
    }

    /** The entry at this index is committed. It must be the oldest that was proposed. */
    Proposed commitOldest(long index) {
        Proposed oldest = proposed.removeFirst();
        if (oldest.index != index) {
            throw new IllegalStateException(
                    "entry " + index + " is committed, but the oldest proposed is " + oldest.index);
        }
        proposedBytes -= oldest.entry.length + (long) oldest.undo.length;
        memory.commitOwn(oldest.entry, oldest.after);
        return oldest;
    }

    void release(Proposed committed) {
        HeldAnswers answers = committed.answers;
        heldBytes -= answers.resultBytes();
        answers.release();
        if (answers.count() > 0) {
            context.counters().memoryLatency.count(context.clock().nowNanos() - answers.openedNanos, answers.count());
        }
    }

    /** Takes all that is not committed out of the tables. Entries that commit after all are applied like any others. */
    void rollBack() {
        memory.undo(entry.toByteArray(), undo.toByteArray());
        proposed.reversed().forEach(uncommitted -> memory.undo(uncommitted.entry, uncommitted.undo));
        proposed.clear();
        memory.rollBack();
    }
}
