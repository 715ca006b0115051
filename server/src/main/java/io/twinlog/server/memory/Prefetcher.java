package io.twinlog.server.memory;

import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Collects the keys of a batch, from any tables, and then searches for them all in step: every hash slot, then every
 * node of a level, then every row. So a batch waits for memory once for each level.
 *
 * <p>It may be used while another thread changes, drops or closes the tables. It writes nothing of theirs, every address
 * that it can come upon is {@link io.twinlog.server.offheap.AddressSpace readable}, and each search ends. What it reads
 * may then be nonsense, which can make it load the wrong lines or throw a {@link RuntimeException}.
 */
public final class Prefetcher {

    private static final int CAPACITY = 512;
    private static final int MAX_TABLES = 8;
    private static final int MAX_ROWS_PER_KEY = 8;

    /**
     * Where a table's searches begin. It is read from the table once a batch, because each read takes a cache line away from
     * the thread that is writing to the table.
     */
    private record Start(MemoryTable table, long @Nullable [] directory, long root) {
        int hashOf(RowKey key) {
            return directory == null || key.hash() != RowKey.UNHASHED
                    ? key.hash()
                    : ((AbstractTable) table).hashOf(key);
        }
    }

    private final CacheWarmer warmer = new CacheWarmer();
    private final Start[] known = new Start[MAX_TABLES];
    private final Start[] starts = new Start[CAPACITY];
    private final RowKey[] keys = new RowKey[CAPACITY];
    private final int[] hashes = new int[CAPACITY];

    /** The slot, and then the block, that each search has reached. */
    private final long[] places = new long[CAPACITY];

    /** The searches that are not over. */
    private final int[] open = new int[CAPACITY];

    private int count;
    private int knownCount;

    public void add(MemoryTable rows, RowKey key) {
        if (count == CAPACITY) {
            run();
        }
        Start start = startOf(rows);
        starts[count] = start;
        keys[count] = key;
        hashes[count++] = start.hashOf(key);
    }

    private Start startOf(MemoryTable table) {
        for (int i = 0; i < Math.min(knownCount, MAX_TABLES); i++) {
            if (known[i].table == table) {
                return known[i];
            }
        }
        Start start = table instanceof HashedTable hashed
                ? new Start(table, hashed.directory(), 0)
                : new Start(table, null, ((OrderedTable) table).root(0));
        known[knownCount++ % MAX_TABLES] = start;
        return start;
    }

    private static long blockFrom(long homeSlot, int hash) {
        return HashIndex.blockAt(Segment.seek(homeSlot, hash), hash);
    }

    /** Appends what is probably the key's value, and returns true. It gives up on a large one. */
    public boolean peek(MemoryTable rows, RowKey key, ByteSink out) {
        Start start = startOf(rows);
        int hash = start.hashOf(key);
        long block = start.directory == null ? start.root : blockFrom(HashIndex.homeSlot(start.directory, hash), hash);
        for (int level = 0; level < RowTrees.MAX_HEIGHT && block != 0 && Block.kind(block) == Block.NODE; level++) {
            int found = TreeNode.search(block, key.array(), key.offset(), key.length());
            if (TreeNode.isLeaf(block)) {
                block = found < 0 ? 0 : TreeNode.keyBlock(block, found);
            } else {
                block = TreeNode.child(block, TreeNode.countUpTo(found));
            }
        }
        return block != 0 && Rows.peekValue(block, out);
    }

    public void forget() {
        Arrays.fill(keys, 0, count, null);
        count = 0;
        knownCount = 0;
    }

    public void run() {
        for (int i = 0; i < count; i++) {
            long[] directory = starts[i].directory;
            if (directory != null) {
                places[i] = HashIndex.homeSlot(directory, hashes[i]);
                warmer.addRange(places[i], Segment.PROBE_SLOTS * TaggedAddress.BYTES);
            }
        }
        warmer.load();
        int left = 0;
        for (int i = 0; i < count; i++) {
            places[i] = starts[i].directory == null ? starts[i].root : blockFrom(places[i], hashes[i]);
            // Whether a key is there is as good as random, so this has no branch.
            open[left] = i;
            left += Long.signum(places[i]);
        }
        for (int i = 0; i < left; i++) {
            if (starts[open[i]].directory != null) {
                warmer.addBlock(places[open[i]]);
            }
        }
        for (int level = 0; level < RowTrees.MAX_HEIGHT && left > 0; level++) {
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
