package io.twinlog.transactions.state;

import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowVisitor;
import io.twinlog.storage.memory.SlicedScan;
import io.twinlog.transactions.commit.Safepoint;
import java.util.Arrays;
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

    // The bits of a part's first byte.
    private static final int FIRST = 1;

    /** Each row is followed by the ids of the indexes whose builds have yet to give it an entry. */
    private static final int LISTS_LACKED_ENTRIES = 2;

    private final MemoryState state;
    private final boolean first;

    /** Whether hashed tables go by a {@link SlicedScan}. A cursor then has its slice bits, plus one, above its table's id. */
    private final boolean sliced;

    private final boolean listsLackedEntries;
    private final ByteSink rows;
    private final CRC32C keyHash = new CRC32C();
    private final int stripe;
    private final int stripes;
    private byte @Nullable [] next;
    private long readBytes;

    /** Reads the rows at once, at the tail. Indexes are left out, because the joiner derives them from the rows. It
     * must not derive more than the builds have made so far, for which there may be no room. */
    public MemoryCopy(MemoryState state, byte[] cursor, int partBytes, int featureLevel) {
        this.state = state;
        this.rows = new ByteSink(partBytes + partBytes / 8);
        this.listsLackedEntries = buildsMemoryIndex(state.schema());
        this.first = cursor.length == 0;
        ByteSource in = new ByteSource(cursor);
        long place = first ? 0 : in.readVarLong();
        int fromTable = (int) place;
        int order = (int) (place >>> Integer.SIZE);
        // The first part decides, since every source of a copy must divide its rows in the same way.
        this.sliced = first ? featureLevel >= FeatureLevel.RELEASE_0_6 : order != 0;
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
                boolean resumes = after != null && id == fromTable;
                SlicedScan scan = resumes
                        ? new SlicedScan(order - 1)
                        : SlicedScan.fitting(state.tables().table(id));
                readTable(id, scan, resumes ? after : null, partBytes);
            }
        }
        if (listsLackedEntries) {
            listLackedEntries();
        }
    }

    private static boolean buildsMemoryIndex(Schema schema) {
        return schema.tables().stream()
                .filter(table -> !TableRef.of(table).onDisk())
                .flatMap(table -> table.indexes().stream())
                .anyMatch(index -> index.state() == Index.State.BUILDING);
    }

    private void readTable(int id, SlicedScan scan, byte @Nullable [] after, int partBytes) {
        MemoryTable table = state.tables().owned(id);
        boolean byParts = sliced && table.isHashed();
        long place = sliced ? ((scan.sliceBits() + 1L) << Integer.SIZE) | id : id;
        RowVisitor reader = (row, keyLength, valueLength) -> {
            if (byParts || stripes == 1 || stripeOf(row, keyLength) == stripe) {
                rows.writeVarLong((long) id << 1).writeBytes(row, 0, keyLength);
                rows.writeOptionalBytes(row, keyLength, valueLength);
            }
            readBytes += keyLength + valueLength;
            if (rows.size() >= partBytes || readBytes >= 2L * partBytes) {
                next = new ByteSink()
                        .writeVarLong(place)
                        .writeBytes(row, 0, keyLength)
                        .toByteArray();
            }
            return next == null;
        };
        if (byParts) {
            scan.visit(table, part -> part % stripes == stripe, after, reader);
        } else {
            table.scan(START, null, after, reader);
        }
    }

    private long stripeOf(byte[] row, int keyLength) {
        keyHash.reset();
        keyHash.update(row, 0, keyLength);
        return keyHash.getValue() % stripes;
    }

    private void listLackedEntries() {
        Writes row = new Writes(new ByteSource(rows.toByteArray()));
        rows.truncate(0);
        while (row.next()) {
            rows.writeVarLong(row.tableId())
                    .writeBytes(row.array(), row.keyOffset(), row.keyLength())
                    .writeBytes(row.array(), row.valueOffset(), row.valueLength())
                    .writeList(state.tables().lackedEntries(row), (id, out) -> out.writeVarLong(id));
        }
    }

    /** The cursor of the next part, or null after the last. */
    public byte @Nullable [] next() {
        return next;
    }

    /** Call this when exactly what was read is committed. */
    public byte[] content() {
        ByteSink out = new ByteSink().writeByte((first ? FIRST : 0) | (listsLackedEntries ? LISTS_LACKED_ENTRIES : 0));
        if (first) {
            state.committed().write(out.writeVarLong(state.registration()).writeString(state.registeredNode()));
            state.outcomes().write(out);
        }
        byte[] content = Arrays.copyOf(out.array(), out.size() + rows.size());
        System.arraycopy(rows.array(), 0, content, out.size(), rows.size());
        return content;
    }

    public static void install(Safepoint safepoint, MemoryState state, ApplyBacklog backlog, byte[] content) {
        ByteSource in = new ByteSource(content);
        int bits = in.readByte();
        if ((bits & FIRST) != 0) {
            state.register(in.readVarLong(), in.readString());
            state.startAt(safepoint.stopWorkers(), LogWatermark.read(in));
            state.outcomes().read(in);
        }
        if ((bits & LISTS_LACKED_ENTRIES) == 0) {
            backlog.addRows(new Writes(in));
            return;
        }
        // Appliers keep no order between a row and an entry that a build makes for it, so these rows go in between
        // rounds.
        backlog.finishAll();
        while (in.hasRemaining()) {
            state.tables()
                    .putLacking(
                            safepoint.stopWorkers(),
                            in.readVarInt(),
                            in.readBytes(),
                            in.readBytes(),
                            in.readList(ByteSource::readVarInt));
        }
    }
}
