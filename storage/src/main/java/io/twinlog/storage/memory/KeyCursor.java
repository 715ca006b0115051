package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.HeldLatches.REFUSED;
import static io.twinlog.storage.memory.HeldLatches.STALE;
import static io.twinlog.storage.memory.HeldLatches.TAKEN;

import io.twinlog.protocol.ByteSink;
import io.twinlog.storage.offheap.Memory;
import io.twinlog.storage.offheap.Spin;
import io.twinlog.storage.offheap.Touches;

/**
 * Finds and latches the place of a key, for one access. The fields describe the place that it opened last.
 *
 * <p>An ordered table is one tree. A table that is hashed on whole keys has a cell of a bucket for each row. Any other
 * keeps the rows of each hash in one cell: one row, one leaf, or a tree. The bucket's latch guards all but a tree, in which each leaf has a latch of its own, and the way down is
 * read without any, checking each step against the versions.
 */
final class KeyCursor {
    static final int READ = 0;
    static final int WRITE = 1;
    /** Added to either, for an operation that depends on the key's neighbours too. */
    static final int RANGE = 2;
    /** Takes no latch. The caller checks {@link #isUnchanged} afterwards. */
    static final int PEEK = 4;

    /**
     * The first few searches after a prefetched one mostly pass the same nodes. After this many, the nodes are probably
     * not in the cache.
     */
    private static final int COLD_AFTER_DESCENTS = 3;

    /** The latch that guards the place. */
    long latch;
    /** The row or leaf where the key belongs, or 0. */
    long place;
    /** The root of the tree that the place is a leaf of, or 0 if its bucket guards it. */
    long root;
    /** The cell of a bucket that points to the place, or 0. */
    long cell;
    /** The result of the last {@link #findRow} in a leaf, as from {@link TreeNode#search}. */
    int found;
    /** The leaf is latched by key, and is marked as changing until the operation ends. */
    boolean byKey;

    private final HeldLatches latches;
    private final LeafHints hints;
    /** The place is the key's own row, or 0. */
    private boolean placeIsRow;

    private long seen;
    private long descentsSinceHint;

    KeyCursor(HeldLatches latches, LeafHints hints) {
        this.latches = latches;
        this.hints = hints;
    }

    /** Returns false if another access's latch is in the way. */
    boolean open(MemoryTable table, int hash, byte[] key, int offset, int length, int use) {
        int outcome = tryOpen(table, hash, key, offset, length, use);
        // The first try is outside the loop, so that the compiler makes straight code of it.
        for (int turns = 0; outcome == STALE || (outcome == REFUSED && latches.outwaits(latch)); turns++) {
            Spin.pause(turns);
            outcome = tryOpen(table, hash, key, offset, length, use);
        }
        return outcome == TAKEN;
    }

    /**
     * Opens an index entry for writing with no search, if a guess at its place is right. The leaf may have been freed or used
     * again since the guess was made, though not compacted away. Returns the entry, or 0 if it takes a search.
     *
     * @param row the block that holds the entry, as an {@link InlineEntry}
     */
    long openGuessed(MemoryTable index, long leaf, int position, long row, RowKey key) {
        latch = TreeNode.latch(leaf);
        seen = Latch.read(latch);
        long entry = TreeNode.row(leaf, position);
        if (Long.compareUnsigned(entry - row, Block.bytes(row)) >= 0
                || Latch.isChanging(seen)
                || Block.owner(leaf) != index.owner
                || position >= TreeNode.count(leaf)) {
            return 0;
        }
        root = index.root;
        place = leaf;
        found = position;
        byKey = false;
        placeIsRow = false;
        return takeLeaf(key.array(), key.offset(), key.length(), WRITE) == TAKEN ? entry : 0;
    }

    /** Latches the whole bucket of a hash, whatever is in it, and returns it. Returns 0 if that is refused. */
    long openBucket(HashIndex index, int hash, boolean exclusive) {
        for (int turns = 0; ; turns++) {
            int outcome = readBucket(index, hash, index.segmentOf(hash)) ? latches.take(latch, seen, exclusive) : STALE;
            if (outcome != STALE) {
                return outcome == TAKEN ? latch : 0;
            }
            Spin.pause(turns);
        }
    }

    /** The key's row in the open place, or 0. */
    long findRow(byte[] key, int offset, int length) {
        if (place == 0 || placeIsRow) {
            return place;
        }
        if (root == 0 && !SizeClass.isLeaf(Block.sizeClass(place))) {
            int order = KeyOrder.compare(key, offset, length, place);
            found = order > 0 ? ~1 : ~0;
            return order == 0 ? place : 0;
        }
        found = searchLeaf(key, offset, length);
        return found >= 0 ? TreeNode.row(place, found) : 0;
    }

    /** Does a {@link TreeNode#search} of the open leaf, for the key that it was opened with. */
    int searchLeaf(byte[] key, int offset, int length) {
        return root != 0 && descentsSinceHint == 0
                ? hints.search(key, offset, length)
                : TreeNode.search(place, key, offset, length);
    }

    /** Ends an operation that changed nothing. */
    void close() {
        if (byKey) {
            Latch.cancelChange(latch);
        }
    }

    boolean isUnchanged() {
        return latches.mine == 0 || Latch.isUnchanged(latch, seen);
    }

    /**
     * Puts the lowest key that belongs to the next leaf into the sink, given a key of a leaf that this access holds.
     * Returns false if that is the last leaf.
     */
    static boolean copyHighFence(long root, byte[] key, int length, ByteSink fence) {
        return copyFence(root, key, length, true, fence);
    }

    /** The same for the lowest key that belongs to this leaf. Returns false if it is the first. */
    static boolean copyLowFence(long root, byte[] key, int length, ByteSink fence) {
        return copyFence(root, key, length, false, fence);
    }

    private static boolean copyFence(long root, byte[] key, int length, boolean high, ByteSink fence) {
        for (int turns = 0; ; turns++) {
            int outcome = tryCopyFence(root, key, length, high, fence);
            if (outcome != STALE) {
                return fence.size() > 0;
            }
            Spin.pause(turns);
        }
    }

    private static int tryCopyFence(long root, byte[] key, int length, boolean high, ByteSink fence) {
        fence.truncate(0);
        long node = root;
        long nodeSeen = Latch.read(TreeNode.latch(node));
        while (!Latch.isChanging(nodeSeen) && TreeNode.isInner(node)) {
            int index = TreeNode.childIndex(node, key, 0, length);
            if (high ? index < TreeNode.count(node) : index > 0) {
                long separator = TreeNode.separator(node, high ? index : index - 1);
                int fenceLength = Block.keyLength(separator);
                fence.truncate(0);
                fence.reserve(fenceLength);
                Memory.read(Block.keyAddress(separator), fence.array(), 0, fenceLength);
            }
            long child = TreeNode.child(node, index);
            long childSeen = Latch.read(TreeNode.latch(child));
            if (!Latch.isUnchanged(TreeNode.latch(node), nodeSeen)) {
                return STALE;
            }
            node = child;
            nodeSeen = childSeen;
        }
        return Latch.isChanging(nodeSeen) ? STALE : TAKEN;
    }

    private int tryOpen(MemoryTable table, int hash, byte[] key, int offset, int length, int use) {
        HashIndex index = table.index;
        byKey = false;
        placeIsRow = table.hashesWholeKeys;
        if (index == null) {
            return tryTree(table, key, offset, length, use);
        } else if (!readBucket(index, hash, index.segmentOf(hash))) {
            return STALE;
        }
        return placeIsRow ? tryRow(hash, key, offset, length, use) : tryGroup(hash, key, offset, length, use);
    }

    /** @param segment what the directory has just said. It may have been freed since, and be another table's by now. */
    boolean readBucket(HashIndex index, int hash, long segment) {
        latch = HashIndex.bucketIn(segment, hash);
        if (latches.mine == 0) {
            // Nobody else writes, so what is read stays true.
            return true;
        }
        seen = Latch.read(latch);
        return !Latch.isChanging(seen) && index.segmentOf(hash) == segment;
    }

    private int tryRow(int hash, byte[] key, int offset, int length, int use) {
        int outcome = use == PEEK ? TAKEN : latches.take(latch, seen, (use & WRITE) != 0);
        long candidate = outcome == TAKEN ? Bucket.find(latch, hash) : 0;
        while (candidate != 0 && !RowLayout.hasKey(Bucket.block(candidate), key, offset, length)) {
            candidate = Bucket.findAfter(candidate, hash);
        }
        root = 0;
        cell = candidate;
        place = candidate == 0 ? 0 : Bucket.block(candidate);
        return outcome;
    }

    private int tryGroup(int hash, byte[] key, int offset, int length, int use) {
        cell = Bucket.find(latch, hash);
        place = cell == 0 ? 0 : Bucket.block(cell);
        if (place != 0 && TreeNode.isInner(place)) {
            root = place;
            return descend(latches.mine == 0 ? 0 : latch, key, offset, length, use);
        }
        root = 0;
        return use == PEEK ? TAKEN : latches.take(latch, seen, (use & WRITE) != 0);
    }

    private int tryTree(MemoryTable table, byte[] key, int offset, int length, int use) {
        root = table.root;
        place = hints.leafOf(table, key, offset, length);
        if (place != 0) {
            latch = TreeNode.latch(place);
            seen = Latch.read(latch);
            if (Latch.isSameVersion(seen, hints.seen())) {
                descentsSinceHint = 0;
                return takeLeaf(key, offset, length, use);
            }
        }
        return descend(0, key, offset, length, use);
    }

    /** Each node's word is read before its parent's is checked, so the node was the right one at that version. */
    private int descend(long bucket, byte[] key, int offset, int length, int use) {
        descentsSinceHint++;
        long above = bucket;
        long aboveSeen = seen;
        long node = root;
        while (true) {
            long word = Latch.read(TreeNode.latch(node));
            if (Latch.isChanging(word) || (above != 0 && !Latch.isUnchanged(above, aboveSeen))) {
                return STALE;
            }
            above = TreeNode.latch(node);
            aboveSeen = word;
            if (!TreeNode.isInner(node)) {
                place = node;
                latch = above;
                seen = word;
                return takeLeaf(key, offset, length, use);
            }
            node = TreeNode.child(node, TreeNode.childIndex(node, key, offset, length));
            if (descentsSinceHint > COLD_AFTER_DESCENTS) {
                touchEntries(node);
            }
        }
    }

    /** Asks for all the lines of a node's entries at once. The steps of a binary search would miss them one by one. */
    private static void touchEntries(long node) {
        long sum = 0;
        for (int at = SizeClass.LINE_BYTES; at < TreeNode.LEAF_BYTES; at += SizeClass.LINE_BYTES) {
            sum += Memory.getLong(node + at);
        }
        Touches.keep((int) sum);
    }

    private int takeLeaf(byte[] key, int offset, int length, int use) {
        if (use == PEEK) {
            return TAKEN;
        }
        boolean oneKey = (use & RANGE) == 0;
        if (oneKey && latches.shouldTakeByKey(seen)) {
            long keyHash = RowHash.inTable(Block.owner(root), RowHash.ofKey(key, offset, length));
            byKey = true;
            return latches.takeByKey(latch, seen, keyHash, use == WRITE);
        }
        int outcome = latches.take(latch, seen, (use & WRITE) != 0);
        if (outcome == REFUSED && oneKey) {
            HeldLatches.markCrowded(latch, seen);
        }
        return outcome;
    }
}
