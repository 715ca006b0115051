package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Value;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import java.util.Arrays;
import java.util.List;

/**
 * A row of {@link TableRef#NOTES} which says that some node may have served wrong rows of one kind of table. A watch of such a
 * table gets a gap where the row is written.
 */
public enum Invalidation {
    MEMORY(Storage.MEMORY, 1),
    DISK(Storage.DISK, 2);

    public final Storage storage;

    @SuppressWarnings("ImmutableEnumChecker") // It is only read.
    private final byte[] key;

    Invalidation(Storage storage, int subject) {
        this.storage = storage;
        this.key = Keys.encode(List.of(Value.of(-10), Value.of(subject)));
    }

    public static Invalidation of(Storage storage) {
        return storage == Storage.DISK ? DISK : MEMORY;
    }

    /** The write that invalidates what was read up to this position. */
    public byte[] asNote(long position) {
        ByteSink writes = new ByteSink();
        byte[] row = new ByteSink().writeByte(0).writeLong(position).toByteArray();
        Writes.append(writes, TableRef.NOTES, key, row, null);
        return writes.toByteArray();
    }

    /** The position in the last such write of this epoch, or -1. Stops the workers. */
    public long notedIn(MemoryState memory) {
        ByteSink row = new ByteSink();
        return memory.tables().owned(TableRef.NOTES.id()).get(new RowKey(key), row) == MemoryTable.ABSENT
                ? -1
                : new ByteSource(row.array(), 1, Long.BYTES).readLong();
    }

    /** For a write to the notes. */
    public boolean isWrittenBy(Writes write) {
        return Arrays.equals(key, write.key());
    }
}
