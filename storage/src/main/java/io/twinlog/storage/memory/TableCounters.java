package io.twinlog.storage.memory;

import java.util.Arrays;

/**
 * What one thread has added to each table's rows, checksum and bytes. A tally may be negative, since a thread deletes
 * what others made. A table's figure is the sum over all threads.
 */
final class TableCounters {
    static final int ROWS = 0;
    static final int CHECKSUM = 1;
    static final int BYTES = 2;

    /** Of its {@link HashIndex}. */
    static final int INDEX_ENTRIES = 3;

    private static final int PER_TABLE = 4;
    /** Unused elements at both ends, so that two threads' tallies never share a cache line. */
    private static final int PADDING = 16;

    private static final int UNREPORTED_BYTES = PADDING;
    private static final int TABLES = UNREPORTED_BYTES + 1;

    private long[] counters = new long[TABLES + PADDING];

    void makeRoomFor(int tableCount) {
        counters = Arrays.copyOf(counters, indexOf(tableCount, 0) + PADDING);
    }

    void addRows(int owner, int rows, long checksum) {
        counters[indexOf(owner, ROWS)] += rows;
        counters[indexOf(owner, CHECKSUM)] += checksum;
    }

    void addIndexEntries(int owner, int entries) {
        counters[indexOf(owner, INDEX_ENTRIES)] += entries;
    }

    void addBytes(int owner, int bytes) {
        counters[indexOf(owner, BYTES)] += bytes;
        counters[UNREPORTED_BYTES] += bytes;
    }

    long get(int owner, int which) {
        return counters[indexOf(owner, which)];
    }

    void clear(int owner) {
        Arrays.fill(counters, indexOf(owner, 0), indexOf(owner + 1, 0), 0);
    }

    /** The bytes, over all tables, that the store's own total does not include yet. */
    long unreportedBytes() {
        return counters[UNREPORTED_BYTES];
    }

    void markReported() {
        counters[UNREPORTED_BYTES] = 0;
    }

    private static int indexOf(int owner, int which) {
        return TABLES + owner * PER_TABLE + which;
    }
}
