package io.twinlog.server.memory;

import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** A table on the Java heap: the baseline for the off-heap ones. */
final class HeapTable implements MemoryTable {
    private final TreeMap<byte[], byte[]> rows = new TreeMap<>(Arrays::compareUnsigned);
    long usedBytes;

    @Override
    public int get(byte[] key, int keyOffset, int keyLength, ByteSink out) {
        return append(rows.get(Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength)), out);
    }

    @Override
    public int put(
            byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength, ByteSink old) {
        byte[] previous = rows.put(
                Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength),
                Arrays.copyOfRange(value, valueOffset, valueOffset + valueLength));
        usedBytes += valueLength + (previous == null ? keyLength : -previous.length);
        return append(previous, old);
    }

    @Override
    public int remove(byte[] key, int keyOffset, int keyLength, ByteSink old) {
        byte[] previous = rows.remove(Arrays.copyOfRange(key, keyOffset, keyOffset + keyLength));
        usedBytes -= previous == null ? 0 : keyLength + previous.length;
        return append(previous, old);
    }

    @Override
    public boolean scan(byte[] from, byte @Nullable [] to, byte @Nullable [] after, RowVisitor visitor) {
        var tail = after != null && Arrays.compareUnsigned(after, from) >= 0
                ? rows.tailMap(after, false)
                : rows.tailMap(from, true);
        for (Map.Entry<byte[], byte[]> entry : tail.entrySet()) {
            byte[] key = entry.getKey();
            byte[] value = entry.getValue();
            if (to != null && Arrays.compareUnsigned(key, to) >= 0) {
                break;
            }
            byte[] row = Arrays.copyOf(key, key.length + value.length);
            System.arraycopy(value, 0, row, key.length, value.length);
            if (!visitor.visit(row, key.length, value.length)) {
                return false;
            }
        }
        return true;
    }

    @Override
    public long rowCount() {
        return rows.size();
    }

    @Override
    public long prefetchSlot(byte[] key, int keyOffset, int keyLength) {
        return 0;
    }

    @Override
    public void prefetchRow(long token) {}

    private static int append(byte @Nullable [] value, ByteSink out) {
        if (value == null) {
            return ABSENT;
        }
        int at = out.reserve(value.length);
        System.arraycopy(value, 0, out.array(), at, value.length);
        return value.length;
    }
}
