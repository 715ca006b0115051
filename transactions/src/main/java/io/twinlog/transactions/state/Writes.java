package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.storage.memory.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The row images of one transaction, as both logs carry them, and a cursor over them. A write to a disk table holds
 * the old row too, because only the lock manager has read it and any node may have to show it to a watcher.
 */
public final class Writes {
    /** The length of a value that is not there: a delete, or no old row. */
    public static final int NONE = -1;

    private final ByteSource in;
    private int tableId;
    private boolean onDisk;
    private int key;
    private int keyLength;
    private int value;
    private int valueLength;
    private int oldValue;
    private int oldValueLength;

    public Writes(ByteSource in) {
        this.in = in;
    }

    /** The value starts its array, and has the length {@link #NONE} for a delete. */
    public static void appendMemory(ByteSink out, int tableId, RowKey key, byte[] value, int valueLength) {
        out.writeVarLong((long) tableId << 1).writeBytes(key.array(), key.offset(), key.length());
        out.writeOptionalBytes(value, 0, valueLength);
    }

    public static void append(
            ByteSink out, TableRef table, byte[] key, byte @Nullable [] value, byte @Nullable [] old) {
        out.writeVarLong((long) table.id() << 1 | (table.onDisk() ? 1 : 0))
                .writeBytes(key)
                .writeOptionalBytes(value);
        if (table.onDisk()) {
            out.writeOptionalBytes(old);
        }
    }

    public boolean next() {
        if (!in.hasRemaining()) {
            return false;
        }
        long table = in.readVarLong();
        tableId = (int) (table >>> 1);
        onDisk = (table & 1) != 0;
        keyLength = in.readVarInt();
        key = in.skip(keyLength);
        valueLength = in.readVarInt() - 1;
        value = in.skip(Math.max(valueLength, 0));
        if (onDisk) {
            oldValueLength = in.readVarInt() - 1;
            oldValue = in.skip(Math.max(oldValueLength, 0));
        }
        return true;
    }

    public int bytesLeft() {
        return in.remaining();
    }

    /** Another cursor over those that it has yet to read. */
    public Writes fork() {
        return new Writes(rest());
    }

    /** The bytes that it has yet to read. */
    ByteSource rest() {
        return new ByteSource(in.array(), in.position(), in.remaining());
    }

    /** Adds those that it has yet to read. */
    void addTo(RowImages images) {
        images.add(in.position(), in.remaining());
    }

    public byte[] array() {
        return in.array();
    }

    public int tableId() {
        return tableId;
    }

    public boolean onDisk() {
        return onDisk;
    }

    public int keyOffset() {
        return key;
    }

    public int keyLength() {
        return keyLength;
    }

    public int valueOffset() {
        return value;
    }

    public int valueLength() {
        return valueLength;
    }

    public byte[] key() {
        return Arrays.copyOfRange(array(), key, key + keyLength);
    }

    public byte @Nullable [] value() {
        return copy(value, valueLength);
    }

    /** Reads on, to find whether any write is to this table. */
    boolean touches(TableRef table) {
        while (next()) {
            if (tableId == table.id()) {
                return true;
            }
        }
        return false;
    }

    int oldDiskRowLength() {
        return oldValueLength;
    }

    void writeOldDiskRow(ByteSink out) {
        out.writeOptionalBytes(array(), oldValue, oldValueLength);
    }

    public boolean replacesDiskRow() {
        return onDisk && oldValueLength != NONE;
    }

    /** The row that this write replaced. That of a memory write is the next image in the entry's undo. */
    public byte @Nullable [] oldValue(ByteSource undo) {
        if (onDisk) {
            return copy(oldValue, oldValueLength);
        }
        int length = undo.readInt();
        return length == NONE ? null : undo.readRaw(length);
    }

    private byte @Nullable [] copy(int offset, int length) {
        return length == NONE ? null : Arrays.copyOfRange(array(), offset, offset + length);
    }
}
