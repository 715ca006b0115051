package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.TreeNode.CAPACITY;
import static io.twinlog.storage.memory.TreeNode.count;
import static io.twinlog.storage.memory.TreeNode.isInner;
import static io.twinlog.storage.memory.TreeNode.latch;
import static io.twinlog.storage.memory.TreeNode.parent;

/**
 * Splits and merges the nodes of trees, for one access. A table's inner nodes change only under its monitor, and nobody
 * latches them, so a split never fails. The holders of a leaf hold both its halves. A merge needs both leaves to
 * itself, and is skipped if it cannot have them. A root is always an inner node, and never moves.
 */
final class TreeBalancer {
    static final int MERGE_BELOW = CAPACITY / 4;

    private static final int MERGED_LIMIT = CAPACITY * 3 / 4;
    /** Keys that arrive in order leave nodes this full, instead of half. */
    private static final int KEPT_ON_APPEND = CAPACITY * 7 / 8;
    /** Fuller than ordered keys leave them, to make up for the inner nodes, which stay as they are. */
    private static final int PACKED = CAPACITY - 2;

    /** How far a leaf's split may move from the middle to get a short separator. */
    private static final int SPLIT_LEEWAY = 4;

    private final TableSet set;
    private final Allocator allocator;
    private final HeldLatches latches;

    TreeBalancer(TableSet set, Allocator allocator, HeldLatches latches) {
        this.set = set;
        this.allocator = allocator;
        this.latches = latches;
    }

    /** Makes a tree of one leaf, and returns its root. */
    static long plant(long leaf, Allocator allocator) {
        long root = NodeEdits.create(allocator, Block.owner(leaf), SizeClass.INNER_NODE, TreeNode.hash(leaf));
        NodeEdits.setChild(root, 0, leaf);
        Latch.endChange(latch(root));
        return root;
    }

    /** Adds a row to a full leaf, which the caller has marked as changing. */
    void splitAndInsert(MemoryTable table, long leaf, int index, long row) {
        long holding = Latch.holding(latch(leaf));
        // Threads that append together arrive a little out of order.
        boolean appends = index >= ((holding & Latch.BY_KEY) == 0 ? CAPACITY : CAPACITY - MERGE_BELOW);
        int kept = appends ? KEPT_ON_APPEND : widestGapNearMiddle(leaf);
        long separator = separatorAt(leaf, kept);
        int separatorLength = Block.keyLength(separator);
        boolean goesRight = index > kept || (index == kept && isAtLeast(row, separator, separatorLength));
        long right = split(table, leaf, kept, separator);
        NodeEdits.insertRow(goesRight ? right : leaf, goesRight ? index - kept : index, row);
        Latch.endChange(latch(right));
    }

    private long separatorAt(long leaf, int index) {
        return Separator.between(
                TreeNode.row(leaf, index - 1),
                TreeNode.row(leaf, index),
                Block.owner(leaf),
                TreeNode.hash(leaf),
                allocator);
    }

    /** Moves the later rows of a changing leaf to a new one, and returns that, changing too. */
    private long split(MemoryTable table, long leaf, int kept, long separator) {
        long holding = Latch.holding(latch(leaf));
        long right = NodeEdits.create(allocator, table.owner, SizeClass.LEAF, TreeNode.hash(leaf));
        latches.adopt(latch(right), holding);
        set.bequeath(latch(right), holding & Latch.HOLDERS & ~latches.mine);
        int leftFenced;
        int rightFenced;
        synchronized (table) {
            leftFenced = sharedWithFence(leaf, separator, false);
            rightFenced = sharedWithFence(leaf, separator, true);
            addSibling(leaf, separator, right);
        }
        NodeEdits.copyTail(leaf, kept, right, rightFenced);
        NodeEdits.keepFirst(leaf, kept, leftFenced);
        return right;
    }

    /** Fills each leaf below an inner node from its neighbours, and frees those that are left over. For the sole owner. */
    void pack(MemoryTable table, long node) {
        for (int index = 0; index <= count(node); index++) {
            long child = TreeNode.child(node, index);
            if (isInner(child)) {
                pack(table, child);
            } else {
                fill(table, node, index);
            }
        }
    }

    private void fill(MemoryTable table, long parent, int index) {
        long leaf = TreeNode.child(parent, index);
        while (index < count(parent) && count(leaf) < PACKED) {
            long right = TreeNode.child(parent, index + 1);
            if (count(leaf) + count(right) > CAPACITY) {
                if (count(parent) == CAPACITY) {
                    return;
                }
                int wanted = PACKED - count(leaf);
                Latch.beginChange(latch(right));
                Latch.endChange(latch(split(table, right, wanted, separatorAt(right, wanted))));
                Latch.endChange(latch(right));
            }
            join(parent, index);
        }
    }

    /**
     * Merges a leaf that this access holds exclusively with its neighbours, while they fit together. Returns the leaf
     * that has its range then. This never makes the tree take more space.
     */
    long merge(MemoryTable table, long leaf) {
        synchronized (table) {
            long merged = leaf;
            for (long next = mergeUpwards(merged); next != 0; next = mergeUpwards(merged)) {
                merged = next;
            }
            return merged;
        }
    }

    /** Whether the leaf is the only one of its tree. Outside the monitor it is a guess. */
    static boolean isAlone(long leaf) {
        long parent = parent(leaf);
        return count(parent) == 0 && parent(parent) == 0;
    }

    /** Does the lowest merge that is possible above the leaf. Returns the leaf with its range, or 0 if there was none. */
    private long mergeUpwards(long leaf) {
        long node = leaf;
        for (long parent = parent(node); parent != 0; node = parent, parent = parent(node)) {
            if (count(node) >= MERGE_BELOW) {
                continue;
            }
            int index = TreeNode.indexOfChild(parent, node);
            if (tryMerge(parent, index - 1)) {
                return node == leaf ? TreeNode.child(parent, index - 1) : leaf;
            }
            if (tryMerge(parent, index)) {
                return leaf;
            }
        }
        return count(node) == 0 && isInner(TreeNode.child(node, 0)) ? lowerRoot(node, leaf) : 0;
    }

    /** Merges the children on both sides of a separator. */
    private boolean tryMerge(long parent, int index) {
        if (index < 0 || index >= count(parent)) {
            return false;
        }
        long left = TreeNode.child(parent, index);
        long right = TreeNode.child(parent, index + 1);
        boolean inner = isInner(left);
        if (!fitTogether(left, right)
                || !(inner || (latches.tryTakeExclusive(latch(left)) && latches.tryTakeExclusive(latch(right))))
                // A leaf may have grown before it was latched.
                || !fitTogether(left, right)) {
            return false;
        }
        join(parent, index);
        return true;
    }

    private void join(long parent, int index) {
        long left = TreeNode.child(parent, index);
        long right = TreeNode.child(parent, index + 1);
        long separator = TreeNode.separator(parent, index);
        Latch.beginChange(latch(left));
        Latch.beginChange(latch(right));
        Latch.beginChange(latch(parent));
        NodeEdits.removeChild(parent, index);
        Latch.endChange(latch(parent));
        NodeEdits.absorb(left, separator, right);
        Latch.endChange(latch(left));
        NodeEdits.free(right, allocator);
        if (!isInner(left)) {
            allocator.free(separator);
        }
    }

    private static boolean fitTogether(long left, long right) {
        int together = count(left) + count(right) + (isInner(left) ? 1 : 0);
        return together <= (count(left) == 0 || count(right) == 0 ? CAPACITY : MERGED_LIMIT);
    }

    private long lowerRoot(long root, long leaf) {
        long onlyChild = TreeNode.child(root, 0);
        Latch.beginChange(latch(onlyChild));
        Latch.beginChange(latch(root));
        NodeEdits.copyTail(onlyChild, 0, root, 0);
        Latch.endChange(latch(root));
        NodeEdits.free(onlyChild, allocator);
        return leaf;
    }

    /** Moves the root's contents to a new node below it. */
    private void raiseRoot(long root) {
        long child = NodeEdits.create(allocator, Block.owner(root), SizeClass.INNER_NODE, TreeNode.hash(root));
        NodeEdits.copyTail(root, 0, child, 0);
        Latch.beginChange(latch(root));
        NodeEdits.keepFirst(root, 0, 0);
        NodeEdits.setChild(root, 0, child);
        Latch.endChange(latch(child));
        Latch.endChange(latch(root));
    }

    /** Gives a node that is changing a neighbour on its right. */
    private void addSibling(long node, long separator, long right) {
        if (count(parent(node)) == CAPACITY) {
            if (parent(parent(node)) == 0) {
                raiseRoot(parent(node));
            }
            splitInner(parent(node), TreeNode.child(parent(node), CAPACITY) == node);
        }
        long parent = parent(node);
        Latch.beginChange(latch(parent));
        NodeEdits.insertChild(parent, TreeNode.indexOfChild(parent, node), separator, right);
        Latch.endChange(latch(parent));
    }

    private void splitInner(long node, boolean appends) {
        int kept = appends ? KEPT_ON_APPEND : CAPACITY / 2;
        long separator = TreeNode.separator(node, kept);
        long right = NodeEdits.create(allocator, Block.owner(node), SizeClass.INNER_NODE, TreeNode.hash(node));
        int leftFenced = sharedWithFence(node, separator, false);
        NodeEdits.copyTail(node, kept + 1, right, sharedWithFence(node, separator, true));
        Latch.beginChange(latch(node));
        NodeEdits.keepFirst(node, kept, leftFenced);
        addSibling(node, separator, right);
        Latch.endChange(latch(right));
        Latch.endChange(latch(node));
    }

    /** How many bytes a separator shares with the one that bounds the node's range on one side. */
    private static int sharedWithFence(long node, long separator, boolean high) {
        for (long child = node, parent = parent(node); parent != 0; child = parent, parent = parent(child)) {
            int index = TreeNode.indexOfChild(parent, child) - (high ? 0 : 1);
            if (index >= 0 && index < count(parent)) {
                return KeyOrder.commonLength(TreeNode.separator(parent, index), separator);
            }
        }
        return 0;
    }

    /** Keys whose tags differ early need a short separator, and keys that share much stay in one leaf. */
    private static int widestGapNearMiddle(long leaf) {
        int best = CAPACITY / 2;
        for (int i = CAPACITY / 2 - SPLIT_LEEWAY; i <= CAPACITY / 2 + SPLIT_LEEWAY; i++) {
            best = equalTagBytes(leaf, i) < equalTagBytes(leaf, best) ? i : best;
        }
        return best;
    }

    private static int equalTagBytes(long leaf, int index) {
        int difference = TreeNode.tag(leaf, index - 1) ^ TreeNode.tag(leaf, index);
        return Integer.numberOfLeadingZeros(difference << (Integer.SIZE - TaggedAddress.TAG_BITS)) / Byte.SIZE;
    }

    /** A key between two rows is at least their separator only if it starts with it. */
    private static boolean isAtLeast(long row, long separator, int separatorLength) {
        return KeyOrder.commonLength(row, separator) == separatorLength;
    }
}
