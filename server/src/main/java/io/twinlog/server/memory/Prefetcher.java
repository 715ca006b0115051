package io.twinlog.server.memory;

import org.jspecify.annotations.Nullable;

/**
 * Collects the keys of a batch, from any of a store's tables, and then searches for them all in step:
 * every hash slot, then every node of a level, then every row. So a batch waits for memory once for
 * each level. It keeps no address from one call to the next, and so no change can make it unsafe.
 */
final class Prefetcher {
    private static final int CAPACITY = 256;
    /** Longer keys are cut. That can only send the search to the wrong leaf, which costs time alone. */
    private static final int MAX_KEY_BYTES = 96;

    private static final int MAX_ROWS_PER_KEY = 8;

    private final TableSet tables;
    private final CacheWarmer warmer = new CacheWarmer();
    private final int[] owners = new int[CAPACITY];
    private final int[] hashes = new int[CAPACITY];
    private final int[] keyLengths = new int[CAPACITY];
    private final byte[] keys = new byte[CAPACITY * MAX_KEY_BYTES];
    /** The node that each search has reached, or 0 once it is over. */
    private final long[] nodes = new long[CAPACITY];

    private int count;

    Prefetcher(TableSet tables) {
        this.tables = tables;
    }

    void add(int owner, int hash, byte[] key, int offset, int length) {
        if (count == CAPACITY) {
            run();
        }
        owners[count] = owner;
        hashes[count] = hash;
        keyLengths[count] = Math.min(length, MAX_KEY_BYTES);
        System.arraycopy(key, offset, keys, count * MAX_KEY_BYTES, keyLengths[count]);
        count++;
    }

    void run() {
        if (count == 0) {
            return;
        }
        for (int i = 0; i < count; i++) {
            if (tableOf(i) instanceof HashedTable table) {
                table.queueSlot(hashes[i], warmer);
            }
        }
        warmer.load();
        for (int i = 0; i < count; i++) {
            AbstractTable table = tableOf(i);
            nodes[i] = table == null ? 0 : table.root(hashes[i]);
            if (nodes[i] != 0 && table instanceof HashedTable) {
                warmer.addBlock(nodes[i]);
            }
        }
        do {
            warmer.load();
        } while (descendOneLevel());
        count = 0;
    }

    private boolean descendOneLevel() {
        boolean any = false;
        for (int i = 0; i < count; i++) {
            long node = nodes[i];
            nodes[i] = 0;
            if (node == 0 || Block.kind(node) != Block.NODE) {
                continue;
            }
            any = true;
            if (TreeNode.isLeaf(node)) {
                TreeNode.queueCandidates(node, keys, i * MAX_KEY_BYTES, keyLengths[i], MAX_ROWS_PER_KEY, warmer);
            } else {
                nodes[i] = TreeNode.child(
                        node, TreeNode.countUpTo(TreeNode.search(node, keys, i * MAX_KEY_BYTES, keyLengths[i])));
                // The levels above these two are small enough to stay in the cache.
                if (TreeNode.height(node) <= 2) {
                    warmer.addRange(nodes[i], TreeNode.bytes(TreeNode.height(node) - 1, TreeNode.FULL_CAPACITY));
                }
            }
        }
        return any;
    }

    private @Nullable AbstractTable tableOf(int index) {
        return tables.live(owners[index]);
    }
}
