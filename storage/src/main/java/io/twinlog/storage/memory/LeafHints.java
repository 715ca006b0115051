package io.twinlog.storage.memory;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Arrays;

/**
 * The leaves where one access's latest prefetches of ordered tables ended, so that the real operations need not search
 * the tree again. A hint keeps its whole key and the leaf's version, and so is either right or seen to be stale.
 */
final class LeafHints {
    private static final VarHandle WORD = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final int SLOT_BITS = 11;
    private static final int RING_BYTES = 32 * 1024;
    private static final int MAX_KEY_BYTES = 512;
    private static final int LEAF = 0;
    private static final int SEEN = LEAF + Long.BYTES;
    private static final int OWNER_AND_LENGTH = SEEN + Long.BYTES;
    private static final int LOW = OWNER_AND_LENGTH + Long.BYTES;
    private static final int HIGH = LOW + 1;
    private static final int KEY = HIGH + 1;

    private final TableSet set;
    /** Where each key's hint starts, by a hash of the key. Offsets count all the bytes that the ring was ever given. */
    private long[] starts = {};

    /** A hint that starts near the end runs on into spare bytes. */
    private byte[] ring = {};

    private long end = RING_BYTES;
    private long oldestValid = end;
    private long generation = -1;
    private int latest;

    LeafHints(TableSet set) {
        this.set = set;
    }

    /** The leaf's rows before {@code low} are below the key, and those from {@code high} on are above it. */
    void add(MemoryTable table, byte[] key, int offset, int length, long leaf, int low, int high, long leafSeen) {
        if (length > MAX_KEY_BYTES) {
            return;
        }
        if (generation != set.generation) {
            startGeneration();
        }
        int at = (int) end & (RING_BYTES - 1);
        WORD.set(ring, at + LEAF, leaf);
        WORD.set(ring, at + SEEN, leafSeen);
        WORD.set(ring, at + OWNER_AND_LENGTH, ownerAndLength(table, length));
        ring[at + LOW] = (byte) low;
        ring[at + HIGH] = (byte) high;
        System.arraycopy(key, offset, ring, at + KEY, length);
        starts[slotOf(table, key, offset, length)] = end;
        end += KEY + length;
        oldestValid = Math.max(oldestValid, end - RING_BYTES);
    }

    /** The key's leaf, or 0. It is still the key's leaf if its version is that of {@link #seen}. */
    long leafOf(MemoryTable table, byte[] key, int offset, int length) {
        if (generation != set.generation) {
            return 0;
        }
        long start = starts[slotOf(table, key, offset, length)];
        int at = (int) start & (RING_BYTES - 1);
        if (start < oldestValid
                || (long) WORD.get(ring, at + OWNER_AND_LENGTH) != ownerAndLength(table, length)
                || !Arrays.equals(ring, at + KEY, at + KEY + length, key, offset, offset + length)) {
            return 0;
        }
        latest = at;
        return (long) WORD.get(ring, at + LEAF);
    }

    long seen() {
        return (long) WORD.get(ring, latest + SEEN);
    }

    /** Does a {@link TreeNode#search} of the leaf that was given last, which must not have changed. */
    int search(byte[] key, int offset, int length) {
        long leaf = (long) WORD.get(ring, latest + LEAF);
        return TreeNode.searchRows(leaf, ring[latest + LOW], ring[latest + HIGH], key, offset, length);
    }

    private void startGeneration() {
        if (ring.length == 0) {
            ring = new byte[RING_BYTES + KEY + MAX_KEY_BYTES];
            starts = new long[1 << SLOT_BITS];
        }
        generation = set.generation;
        oldestValid = end;
    }

    private static int slotOf(MemoryTable table, byte[] key, int offset, int length) {
        return (int) (RowHash.inTable(table.owner, RowHash.ofKey(key, offset, length)) >>> -SLOT_BITS);
    }

    private static long ownerAndLength(MemoryTable table, int length) {
        return (long) table.owner << Integer.SIZE | length;
    }
}
