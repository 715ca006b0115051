package io.twinlog.core.transactions;

import io.twinlog.core.disk.DiskRows;
import io.twinlog.core.locks.LockOwner;
import io.twinlog.core.locks.LockTable;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.state.MemoryEntry;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.state.TableRef;
import io.twinlog.core.state.Writes;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.List;
import org.agrona.collections.Long2ObjectHashMap;
import org.jspecify.annotations.Nullable;

/**
 * The fast path, for a one-shot transaction that writes only memory tables. It runs in one step, so it takes no locks:
 * it writes straight into the tables and the open log entry. Its reads never wait, since others keep their writes
 * private; its writes wait for any lock on the row.
 */
public final class DirectWorkspace extends WritingWorkspace {
    private static final int REMEMBERED_LEASES = 4096;

    private final ByteSink entry;
    private final ByteSink undo;
    private int entryStart;
    private int writesStart;
    private int undoStart;
    /** The owners of the leases that were found open since any lease last changed, by number. */
    private final Long2ObjectHashMap<String> openLeases = new Long2ObjectHashMap<>();

    private long checkedAtLeaseWrites = -1;

    public DirectWorkspace(MemoryState state, DiskRows diskRows, LockTable locks, ByteSink entry, ByteSink undo) {
        super(state, diskRows, locks);
        this.entry = entry;
        this.undo = undo;
    }

    @Override
    void begin() {
        super.begin();
        ranWriteStep = false;
        writeCount = 0;
        writeBytes = 0;
        growthBytes = 0;
    }

    @Override
    boolean lacksGroup(TableRef table, RowKey key) {
        return !table.onDisk() && !state.tables().table(table.id()).mayHaveGroup(key);
    }

    @Override
    int write(TableRef table, RowKey key, byte @Nullable [] value, ByteSink old) {
        if (table.onDisk()) {
            throw suspend(null);
        }
        checkLockSearch();
        LockOwner holder = locks.holderOf(table.id(), key.array(), key.length());
        if (holder != null) {
            throw suspend(holder);
        }
        int imageAt = undo.size();
        int valueLength = lengthOf(value);
        byte[] bytes = value == null ? key.array() : value;
        int oldLength = state.tables().write(table.id(), key, bytes, 0, valueLength, undo);
        if (oldLength != Writes.NONE) {
            old.writeRaw(undo.array(), imageAt + Integer.BYTES, oldLength);
        } else if (valueLength == Writes.NONE) {
            undo.truncate(imageAt);
            return Writes.NONE;
        }
        if (writeCount == 0) {
            undoStart = imageAt;
            entryStart = entry.size();
            writesStart = MemoryEntry.beginCommit(entry);
        }
        Writes.appendMemory(entry, table.id(), key.array(), value);
        countWrite(table, key.length(), valueLength, oldLength);
        return oldLength;
    }

    @Override
    void checkLease(Version granted, String principal) {
        long leaseWrites = state.tables().leaseWrites();
        if (leaseWrites != checkedAtLeaseWrites || openLeases.size() >= REMEMBERED_LEASES) {
            checkedAtLeaseWrites = leaseWrites;
            openLeases.clear();
        }
        if (granted.epoch() != state.epoch() || !principal.equals(openLeases.get(granted.position()))) {
            super.checkLease(granted, principal);
            openLeases.put(granted.position(), principal);
        }
    }

    @Override
    LockingWorkspace withLocks() {
        throw suspend(null);
    }

    @Override
    public void discard() {
        if (writeCount > 0) {
            Writes writes = new Writes(new ByteSource(entry.array(), writesStart, entry.size() - writesStart));
            state.tables().undo(List.of(writes), new ByteSource(undo.array(), undoStart, undo.size() - undoStart));
            entry.truncate(entryStart);
            undo.truncate(undoStart);
            writeCount = 0;
        }
    }

    /** Keeps what the last run wrote, if anything, and returns its position. */
    public long commit(long clientId, long sequence, byte[] result) {
        if (!hasWritten()) {
            return state.position();
        }
        MemoryEntry.endCommit(
                entry, writeCount == 0 ? MemoryEntry.beginCommit(entry) : writesStart, clientId, sequence, result);
        return state.takePosition();
    }
}
