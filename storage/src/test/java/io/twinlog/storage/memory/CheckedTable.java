package io.twinlog.storage.memory;

import static org.junit.jupiter.api.Assertions.assertArrayEquals;
import static org.junit.jupiter.api.Assertions.assertEquals;
import static org.junit.jupiter.api.Assertions.assertFalse;
import static org.junit.jupiter.api.Assertions.assertTrue;

import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import java.util.Comparator;
import java.util.Iterator;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table beside a {@link TreeMap}. Every call goes to both, and fails if they disagree. */
final class CheckedTable {
    enum Kind {
        ORDERED,
        HASHED_BY_GROUP,
        HASHED_BY_KEY
    }

    /** The first byte of a key says how many more belong to its group. */
    static final GroupLength GROUP = (key, offset, length) -> 1 + (key[offset] & 0xFF);

    final Kind kind;
    final MemoryTable table;
    final NavigableMap<byte[], byte[]> model;

    private final MemoryStore store;

    CheckedTable(MemoryStore store, long hashSeed, Kind kind) {
        this.store = store;
        this.kind = kind;
        this.table = switch (kind) {
            case ORDERED -> store.createOrdered();
            case HASHED_BY_GROUP -> store.createHashed(GROUP);
            case HASHED_BY_KEY -> store.createHashed();
        };
        table.packValues();
        KeyedHash hasher = new KeyedHash(hashSeed);
        Comparator<byte[]> byHash = Comparator.comparingInt(key -> switch (kind) {
            case ORDERED -> 0;
            case HASHED_BY_GROUP -> (int) (hasher.hash(key, 0, GROUP.of(key, 0, key.length)) >>> -29);
            case HASHED_BY_KEY -> (int) (hasher.hash(key, 0, key.length) >>> -29);
        });
        this.model = new TreeMap<>(byHash.thenComparing(Arrays::compareUnsigned));
    }

    void get(byte[] key) {
        ByteSink sink = sinkHolding(key, new byte[0]);
        int start = sink.size();
        checkAnswer(model.get(key), table.get(sink.array(), 1, key.length, sink), sink, start);
    }

    void put(byte[] key, byte[] value) {
        ByteSink sink = sinkHolding(key, value);
        int start = sink.size();
        int length = table.put(sink.array(), 1, key.length, sink.array(), 1 + key.length, value.length, sink);
        checkAnswer(model.put(key, value), length, sink, start);
    }

    void remove(byte[] key) {
        ByteSink sink = new ByteSink(0);
        long usedBefore = store.usedBytes();
        int length = table.remove(key, 0, key.length, sink);
        checkAnswer(model.remove(key), length, sink, 0);
        assertTrue(length == MemoryTable.ABSENT || store.usedBytes() < usedBefore, "a delete lowers the used bytes");
    }

    /** Checks one page of a scan, and returns its last key, or null if the scan is over. */
    byte @Nullable [] scan(byte[] from, byte @Nullable [] to, byte @Nullable [] after, int limit) {
        NavigableMap<byte[], byte[]> tail = model;
        if (after != null && (from.length == 0 || model.comparator().compare(after, from) >= 0)) {
            tail = model.tailMap(after, false);
        } else if (from.length > 0) {
            tail = model.tailMap(from, true);
        }
        Page page = new Page(tail.entrySet().iterator(), to, limit);
        boolean ended = table.scan(from, to, after, page);
        assertEquals(page.room > 0, ended);
        if (ended && page.expected.hasNext()) {
            assertFalse(page.isInRange(page.expected.next().getKey()), "the scan ended early");
        }
        return ended ? null : page.lastKey;
    }

    void checkAll() {
        scan(new byte[0], null, null, Integer.MAX_VALUE);
        long checksum = model.entrySet().stream()
                .mapToLong(row -> RowHash.of(
                        RowHash.ofKey(row.getKey(), 0, row.getKey().length), row.getValue(), 0, row.getValue().length))
                .sum();
        assertEquals(checksum, table.checksum());
        assertEquals(model.size(), table.rowCount());
    }

    /** In the table's order. */
    boolean isBelow(byte[] key, byte[] bound) {
        return model.comparator().compare(key, bound) < 0;
    }

    private void checkAnswer(byte @Nullable [] expected, int length, ByteSink sink, int start) {
        assertEquals(expected == null ? MemoryTable.ABSENT : expected.length, length);
        assertArrayEquals(
                expected == null ? new byte[0] : expected, Arrays.copyOfRange(sink.array(), start, sink.size()));
        assertEquals(model.size(), table.rowCount());
    }

    /** A full sink, so that the answer outgrows the array in which the key and the value lie. */
    private static ByteSink sinkHolding(byte[] key, byte[] value) {
        ByteSink sink = new ByteSink(1 + key.length + value.length);
        sink.reserve(1 + key.length + value.length);
        System.arraycopy(key, 0, sink.array(), 1, key.length);
        System.arraycopy(value, 0, sink.array(), 1 + key.length, value.length);
        return sink;
    }

    private final class Page implements RowVisitor {
        private final Iterator<Map.Entry<byte[], byte[]>> expected;
        private final byte @Nullable [] to;
        private int room;
        private byte[] lastKey = new byte[0];

        Page(Iterator<Map.Entry<byte[], byte[]>> expected, byte @Nullable [] to, int room) {
            this.expected = expected;
            this.to = to;
            this.room = room;
        }

        @Override
        public boolean visit(byte[] row, int keyLength, int valueLength) {
            Map.Entry<byte[], byte[]> next = expected.next();
            lastKey = next.getKey();
            assertTrue(isInRange(lastKey), "the scan went past its end");
            assertArrayEquals(lastKey, Arrays.copyOf(row, keyLength));
            assertArrayEquals(next.getValue(), Arrays.copyOfRange(row, keyLength, keyLength + valueLength));
            return --room > 0;
        }

        boolean isInRange(byte[] key) {
            return to == null || isBelow(key, to);
        }
    }
}
