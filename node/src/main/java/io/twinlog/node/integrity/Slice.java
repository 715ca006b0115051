package io.twinlog.node.integrity;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowHash;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.TableRef;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** A stretch of one memory table or index: the rows after a key, up to the one that reaches a size. */
record Slice(int tableId, byte @Nullable [] after, int maxBytes) {
    /** @param lastKey null if the table ended within the slice */
    record Content(RowDigest digest, byte @Nullable [] lastKey) {}

    static Slice first(int maxBytes) {
        return new Slice(TableRef.LEASES.id(), null, maxBytes);
    }

    Content read(MemoryState memory) {
        MemoryTable table = memory.tables().find(tableId);
        Reader reader = new Reader();
        if (table != null) {
            table.scan(new byte[0], null, after, reader::visit);
        }
        return new Content(new RowDigest(reader.rows, reader.sum), reader.lastKey);
    }

    /** This slice, or the start of the next table if its own has been dropped. Null if there is none. */
    @Nullable
    Slice within(MemoryState memory) {
        Slice start = startOfTable(tableId, memory);
        return start != null && start.tableId == tableId ? this : start;
    }

    /** Null after the last slice of the last table. */
    @Nullable
    Slice next(Content content, MemoryState memory) {
        return content.lastKey == null
                ? startOfTable(tableId + 1, memory)
                : new Slice(tableId, content.lastKey, maxBytes);
    }

    private @Nullable Slice startOfTable(int lowestId, MemoryState memory) {
        // While an index is being built, nodes may differ in which of the older rows have their entries yet.
        Set<Integer> unfinished = memory.schema().tables().stream()
                .flatMap(table -> table.indexes().stream())
                .filter(index -> index.state() == Index.State.BUILDING)
                .map(Index::id)
                .collect(Collectors.toSet());
        return Stream.concat(hiddenTables(memory), TableRef.allOf(memory.schema()).stream())
                .filter(table -> !table.onDisk() && table.id() >= lowestId && !unfinished.contains(table.id()))
                .min(Comparator.comparingInt(TableRef::id))
                .map(table -> new Slice(table.id(), null, maxBytes))
                .orElse(null);
    }

    /** The store's own tables, which no schema lists. */
    static Stream<TableRef> hiddenTables(MemoryState memory) {
        return IntStream.range(0, Schema.FIRST_TABLE_ID)
                .filter(id -> memory.tables().find(id) != null)
                .mapToObj(id -> new TableRef(id, false));
    }

    void write(ByteSink out) {
        out.writeVarLong(tableId).writeOptionalBytes(after).writeVarLong(maxBytes);
    }

    static Slice decode(ByteSource in) {
        return new Slice(in.readVarInt(), in.readOptionalBytes(), in.readVarInt());
    }

    private final class Reader {
        private long rows;
        private long sum;
        private long bytes;
        private byte @Nullable [] lastKey;

        boolean visit(byte[] row, int keyLength, int valueLength) {
            rows++;
            sum += RowHash.of(RowHash.ofKey(row, 0, keyLength), row, keyLength, valueLength);
            bytes += keyLength + valueLength;
            if (bytes >= maxBytes) {
                lastKey = Arrays.copyOf(row, keyLength);
            }
            return lastKey == null;
        }
    }
}
