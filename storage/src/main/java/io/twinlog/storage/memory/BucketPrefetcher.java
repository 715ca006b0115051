package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.SizeClass.LINE_BYTES;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.Memory;
import java.util.Arrays;

/**
 * Collects the keys of a batch in hashed tables, and then loads every bucket and every row. It does not wait for a row's
 * header to learn its size, but takes the table's usual one, so a batch waits for memory twice, and once more for the few rows in
 * overflow lines. The keys that lead to a leaf or a tree go on to the {@link TreePrefetcher}.
 *
 * <p>It takes no latches and stores nothing in the tables. Under a writer it may stray, which costs time alone: see {@link SizeClass}.
 */
final class BucketPrefetcher {
    private static final int CAPACITY = 256;

    /** So many lines of each row are written to the list, and the list then grows by those that the row has. */
    private static final int USUAL_LINES = 4;

    /** Beyond this, the processor sees that a copy is sequential and loads ahead itself. */
    private static final int MOST_BYTES = 10 * LINE_BYTES;

    /** Of a bucket's lines. */
    private static final int MOST_ROUNDS = 3;

    /** One table's usual size is brought up to date in so many keys. */
    private static final int KEYS_PER_MEASUREMENT = 4093;

    // A search is one word: the address that it has come to, the last byte of its hash, and the last byte that it wants
    // of a row.
    private static final long ADDRESS = AddressSpace.BYTES - 1;
    private static final int HASH_SHIFT = 40;
    private static final int REACH_SHIFT = 48;

    private final TreePrefetcher trees;
    private final long[] searches = new long[CAPACITY];
    private final long[] rows = new long[2 * CAPACITY];
    private final long[] lines = new long[CAPACITY * (1 + 2 * (MOST_BYTES / LINE_BYTES + 1))];

    // The searches in tables that have groups.
    private final MemoryTable[] groupTables = new MemoryTable[CAPACITY];
    private final RowKey[] groupKeys = new RowKey[CAPACITY];
    private final long[] groupBuckets = new long[CAPACITY];
    private final int[] groupHashes = new int[CAPACITY];

    private int count;
    private int rowCount;
    private int groups;
    private int untilMeasurement = 1;

    BucketPrefetcher(TreePrefetcher trees) {
        this.trees = trees;
    }

    void add(MemoryTable table, HashIndex index, int hash, RowKey key, boolean withValue) {
        if (count == CAPACITY) {
            run();
        }
        if (--untilMeasurement == 0) {
            untilMeasurement = KEYS_PER_MEASUREMENT;
            table.measureRows();
        }
        long bucket = index.bucketOf(hash);
        long reach = Math.min(MOST_BYTES, withValue ? table.usualRowBytes : Block.HEADER_BYTES + key.length()) - 1L;
        searches[count++] = reach << REACH_SHIFT | (hash & 0xFFL) << HASH_SHIFT | bucket;
        if (!table.hashesWholeKeys) {
            addGroup(table, hash, key, bucket);
        }
    }

    private void addGroup(MemoryTable table, int hash, RowKey key, long bucket) {
        int group = groups++;
        groupTables[group] = table;
        groupKeys[group] = key;
        groupBuckets[group] = bucket;
        groupHashes[group] = hash;
    }

    void run() {
        rowCount = 0;
        for (int round = 0; count + rowCount > 0; round++) {
            load();
            rowCount = 0;
            count = round < MOST_ROUNDS ? searchLines() : 0;
        }
        for (int i = 0; i < groups; i++) {
            long cell = Bucket.find(groupBuckets[i], groupHashes[i]);
            if (cell != 0 && SizeClass.isIndex(Block.sizeClass(Bucket.block(cell)))) {
                trees.addGroup(groupTables[i], groupKeys[i], Bucket.block(cell));
            }
        }
        clear();
    }

    void clear() {
        Arrays.fill(groupKeys, 0, groups, null);
        groups = 0;
        count = 0;
    }

    private void load() {
        int lineCount = 0;
        for (int i = 0; i < count; i++) {
            lines[lineCount++] = searches[i] & ADDRESS;
        }
        for (int i = 0; i < rowCount; i++) {
            long first = rows[i] & ADDRESS & -LINE_BYTES;
            int rowLines = (((int) rows[i] & (LINE_BYTES - 1)) + (int) (rows[i] >>> REACH_SHIFT) + LINE_BYTES) >>> 6;
            lines[lineCount] = first;
            lines[lineCount + 1] = first + LINE_BYTES;
            lines[lineCount + 2] = first + 2 * LINE_BYTES;
            lines[lineCount + 3] = first + 3 * LINE_BYTES;
            for (int more = USUAL_LINES; more < rowLines; more++) {
                lines[lineCount + more] = first + (long) more * LINE_BYTES;
            }
            lineCount += rowLines;
        }
        // This loop does nothing else, so that its misses overlap. A load must be used, or the compiler removes it.
        for (int i = 0; i < lineCount; i++) {
            lines[i] = Memory.getLong(lines[i]);
        }
    }

    /** Lists the rows that the searches' lines point to, and returns how many searches go on in an overflow line. */
    private int searchLines() {
        int found = 0;
        int left = 0;
        // Whether a key is present, and whether its bucket overflows, is as good as random. So neither takes a branch.
        for (int i = 0; i < count; i++) {
            long line = searches[i] & ADDRESS;
            long rest = searches[i] - line;
            long candidates = Bucket.candidates(line, (int) (rest >>> HASH_SHIFT));
            rows[found] = rest | Bucket.guess(line, candidates);
            found += (int) ((candidates | -candidates) >>> 63);
            candidates &= candidates - 1;
            if (candidates != 0) {
                rows[found++] = rest | Bucket.guess(line, candidates);
            }
            // A write goes to the end of the bucket even if it finds its key in this line.
            searches[left] = rest | Bucket.guessNext(line);
            left += Bucket.links(line);
        }
        rowCount = found;
        return left;
    }
}
