package io.twinlog.peers;

import io.twinlog.bench.load.Names;
import org.agrona.BitUtil;
import org.agrona.DirectBuffer;
import org.agrona.concurrent.UnsafeBuffer;

/**
 * A hash table whose keys and values, each of one size, lie in its slots. It never deletes or grows. A key is a whole
 * number of longs, of which the first is not zero.
 */
final class FlatTable {
    private static final int CACHE_LINE = 64;

    final UnsafeBuffer slots;
    final int keyBytes;
    final int valueBytes;
    final int slotBytes;

    private final int mask;

    FlatTable(int rows, int keyBytes, int valueBytes) {
        this.keyBytes = keyBytes;
        this.valueBytes = valueBytes;
        slotBytes = BitUtil.align(keyBytes + valueBytes, Long.BYTES);
        mask = slotsFor(rows) - 1;
        slots = new UnsafeBuffer(new byte[Math.multiplyExact(mask + 1, slotBytes)]);
    }

    static int slotsFor(int rows) {
        return BitUtil.findNextPositivePowerOfTwo(2 * rows);
    }

    /** The offset of the slot at which the search for a key starts. */
    int home(DirectBuffer key, int at) {
        long hash = 0;
        for (int i = 0; i < keyBytes; i += Long.BYTES) {
            hash = Names.mix(hash ^ key.getLong(at + i));
        }
        return ((int) hash & mask) * slotBytes;
    }

    /** Reads each cache line of so many bytes of a slot. */
    long touch(int slot, int bytes) {
        long sum = slots.getByte(slot + bytes - 1);
        for (int i = 0; i < bytes; i += CACHE_LINE) {
            sum += slots.getByte(slot + i);
        }
        return sum;
    }

    /** The offset of the key's slot, or of the empty one where it belongs. */
    int find(int home, DirectBuffer key, int at) {
        for (int slot = home; ; slot = slot + slotBytes == slots.capacity() ? 0 : slot + slotBytes) {
            long difference = 0;
            for (int i = 0; i < keyBytes; i += Long.BYTES) {
                difference |= slots.getLong(slot + i) ^ key.getLong(at + i);
            }
            if (difference == 0 || !isUsed(slot)) {
                return slot;
            }
        }
    }

    boolean isUsed(int slot) {
        return slots.getLong(slot) != 0;
    }

    void put(int slot, DirectBuffer source, int keyAt, int valueAt) {
        if (!isUsed(slot)) {
            slots.putBytes(slot, source, keyAt, keyBytes);
        }
        slots.putBytes(slot + keyBytes, source, valueAt, valueBytes);
    }
}
