package io.twinlog.core.state;

import io.twinlog.core.commit.Gate;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Schema;
import java.util.HashSet;
import java.util.Set;
import java.util.zip.CRC32C;
import org.jspecify.annotations.Nullable;

/**
 * The parts of a streamed copy of the memory state. Each shows some rows as of one log entry, and the joiner applies
 * the entries between two parts in between. Row images overwrite, so a write to a row that has not come yet is harmless.
 */
public final class MemoryCopy {
    private static final byte[] START = {};

    private final MemoryState state;
    private final boolean first;
    private final ByteSink rows = new ByteSink();
    private final CRC32C keyHash = new CRC32C();
    private final int stripe;
    private final int stripes;
    private byte @Nullable [] next;
    private long readBytes;

    /** Reads the rows at once, at the tail. Indexes are left out, because the joiner derives them from the rows. */
    public MemoryCopy(MemoryState state, byte[] cursor, int partBytes) {
        this.state = state;
        this.first = cursor.length == 0;
        ByteSource in = new ByteSource(cursor);
        int fromTable = first ? 0 : in.readVarInt();
        byte[] after = first ? null : in.readBytes();
        this.stripe = in.hasRemaining() ? in.readByte() : 0;
        this.stripes = in.hasRemaining() ? in.readByte() : 1;
        Set<TableRef> live = new HashSet<>(TableRef.allOf(state.schema()));
        for (int id : state.tables().ids()) {
            boolean exists = id < Schema.FIRST_TABLE_ID || live.contains(new TableRef(id, false));
            if (id >= fromTable
                    && exists
                    && next == null
                    && !state.tables().table(id).isIndex()) {
                readTable(id, id == fromTable ? after : null, partBytes);
            }
        }
    }

    private void readTable(int id, byte @Nullable [] after, int partBytes) {
        state.tables().owned(id).scan(START, null, after, (row, keyLength, valueLength) -> {
            keyHash.reset();
            keyHash.update(row, 0, keyLength);
            if (keyHash.getValue() % stripes == stripe) {
                rows.writeVarLong((long) id << 1).writeBytes(row, 0, keyLength);
                rows.writeOptionalBytes(row, keyLength, valueLength);
            }
            readBytes += keyLength + valueLength;
            if (rows.size() >= partBytes || readBytes >= 2L * partBytes) {
                next = new ByteSink()
                        .writeVarLong(id)
                        .writeBytes(row, 0, keyLength)
                        .toByteArray();
            }
            return next == null;
        });
    }

    /** The cursor of the next part, or null after the last. */
    public byte @Nullable [] next() {
        return next;
    }

    /** Call this when exactly what was read is committed. */
    public byte[] content() {
        ByteSink out = new ByteSink(rows.size() + 64).writeBoolean(first);
        if (first) {
            state.committed().write(out.writeVarLong(state.registration()).writeString(state.registeredNode()));
            state.outcomes().write(out);
        }
        return out.writeRaw(rows.array(), 0, rows.size()).toByteArray();
    }

    public static void install(Gate gate, MemoryState state, Backlog backlog, byte[] content) {
        ByteSource in = new ByteSource(content);
        if (in.readBoolean()) {
            state.register(in.readVarLong(), in.readString());
            state.startAt(gate.shut(), Cut.read(in));
            state.outcomes().read(in);
        }
        backlog.addRows(new Writes(in));
    }
}
