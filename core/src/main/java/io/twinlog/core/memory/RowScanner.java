package io.twinlog.core.memory;

import io.twinlog.core.offheap.Memory;
import org.jspecify.annotations.Nullable;

/** Hands rows to a visitor, loading them a window at a time so that their cache misses overlap. */
final class RowScanner {
    /** Most scans stop after a few rows, so the window starts small. */
    private static final int FIRST_WINDOW = 8;

    private static final int WINDOW = 32;

    private final CacheWarmer warmer = new CacheWarmer();
    private byte[] row = new byte[256];
    private int window;

    void begin() {
        window = FIRST_WINDOW;
    }

    /**
     * Visits one sorted set's rows between two bounds, and returns false if the visitor stopped that.
     *
     * @param from the lower bound, or null for none
     * @param to the upper bound, always excluded, or null for none
     */
    boolean scanTree(
            long root, byte @Nullable [] from, boolean fromExcluded, byte @Nullable [] to, RowVisitor visitor) {
        if (root == 0) {
            return true;
        }
        if (Block.kind(root) == Block.ROW) {
            boolean below = from != null && KeyOrder.compare(from, 0, from.length, root) >= (fromExcluded ? 0 : 1);
            boolean above = to != null && KeyOrder.compare(to, 0, to.length, root) <= 0;
            return below || above || visit(root, visitor);
        }
        int fromPlace = from == null ? ~0 : TreeNode.search(root, from, 0, from.length);
        int end = to == null ? TreeNode.count(root) : TreeNode.countBelow(TreeNode.search(root, to, 0, to.length));
        if (TreeNode.isLeaf(root)) {
            int first = fromExcluded ? TreeNode.countUpTo(fromPlace) : TreeNode.countBelow(fromPlace);
            return scanEntries(TreeNode.entryCell(root, first), TreeNode.entryCell(root, end), visitor);
        }
        int first = TreeNode.countUpTo(fromPlace);
        for (int i = first; i <= end; i++) {
            if (!scanTree(
                    TreeNode.child(root, i), i == first ? from : null, fromExcluded, i == end ? to : null, visitor)) {
                return false;
            }
        }
        return true;
    }

    /** Visits every row under a run of a leaf's entries or of a segment's slots, some of which may be empty. */
    boolean scanEntries(long firstCell, long endCell, RowVisitor visitor) {
        long warmEnd = firstCell;
        for (long cell = firstCell; cell < endCell; cell += TaggedAddress.BYTES) {
            if (cell == warmEnd) {
                warmEnd = warmWindow(cell, endCell);
            }
            long block = TaggedAddress.block(Memory.getLong(cell));
            if (block == 0) {
                continue;
            }
            if (!(Block.kind(block) == Block.ROW
                    ? visit(block, visitor)
                    : scanTree(block, null, false, null, visitor))) {
                return false;
            }
        }
        return true;
    }

    private long warmWindow(long firstCell, long endCell) {
        long cell = firstCell;
        for (int queued = 0; queued < window && cell < endCell; cell += TaggedAddress.BYTES) {
            long block = TaggedAddress.block(Memory.getLong(cell));
            if (block != 0) {
                warmer.addBlock(block);
                queued++;
            }
        }
        warmer.load();
        window = WINDOW;
        return cell;
    }

    private boolean visit(long block, RowVisitor visitor) {
        int keyLength = Block.keyLength(block);
        int valueLength = Block.valueLength(block);
        if (row.length < keyLength + valueLength) {
            row = new byte[Math.max(2 * row.length, keyLength + valueLength)];
        }
        Rows.readRow(block, row);
        return visitor.visit(row, keyLength, valueLength);
    }
}
