package io.twinlog.core.memory;

import java.util.Arrays;

/**
 * Collects the keys of a batch, from any of a store's tables, and then searches for them all in step:
 * every hash slot, then every node of a level, then every row. So a batch waits for memory once for
 * each level. It keeps no address from one call to the next, and so no change can make it unsafe. A key
 * whose bytes have changed since it was added can only lead to the wrong leaf, which costs time alone.
 */
final class Prefetcher {
    private static final int CAPACITY = 512;
    private static final int MAX_ROWS_PER_KEY = 8;

    private final CacheWarmer warmer = new CacheWarmer();
    private final AbstractTable[] tables = new AbstractTable[CAPACITY];
    private final RowKey[] keys = new RowKey[CAPACITY];
    private final int[] hashes = new int[CAPACITY];

    /** The slot, and then the block, that each search has reached. */
    private final long[] places = new long[CAPACITY];

    /** The searches that are not over. */
    private final int[] open = new int[CAPACITY];

    private int count;

    void add(AbstractTable table, int hash, RowKey key) {
        if (count == CAPACITY) {
            run();
        }
        tables[count] = table;
        keys[count] = key;
        hashes[count++] = hash;
    }

    void forget() {
        Arrays.fill(keys, 0, count, null);
        count = 0;
    }

    void run() {
        for (int i = 0; i < count; i++) {
            if (tables[i] instanceof HashedTable table) {
                places[i] = table.homeSlot(hashes[i]);
                warmer.addRange(places[i], Segment.PROBE_SLOTS * TaggedAddress.BYTES);
            }
        }
        warmer.load();
        int left = 0;
        for (int i = 0; i < count; i++) {
            places[i] = tables[i] instanceof HashedTable
                    ? HashIndex.blockAt(Segment.seek(places[i], hashes[i]), hashes[i])
                    : tables[i].root(hashes[i]);
            // Whether a key is there is as good as random, so this has no branch.
            open[left] = i;
            left += Long.signum(places[i]);
        }
        for (int i = 0; i < left; i++) {
            if (tables[open[i]] instanceof HashedTable) {
                warmer.addBlock(places[open[i]]);
            }
        }
        while (left > 0) {
            warmer.load();
            left = descendOneLevel(left);
        }
        warmer.load();
        forget();
    }

    /** Returns how many searches go on. */
    private int descendOneLevel(int searches) {
        int left = 0;
        for (int i = 0; i < searches; i++) {
            int search = open[i];
            long node = places[search];
            if (Block.kind(node) != Block.NODE) {
                continue;
            }
            RowKey key = keys[search];
            if (TreeNode.isLeaf(node)) {
                TreeNode.queueCandidates(node, key.array(), key.offset(), key.length(), MAX_ROWS_PER_KEY, warmer);
                continue;
            }
            places[search] = TreeNode.child(
                    node, TreeNode.countUpTo(TreeNode.search(node, key.array(), key.offset(), key.length())));
            open[left++] = search;
            // The levels above these two are small enough to stay in the cache.
            if (TreeNode.height(node) <= 2) {
                warmer.addRange(places[search], TreeNode.bytes(TreeNode.height(node) - 1, TreeNode.FULL_CAPACITY));
            }
        }
        return left;
    }
}
