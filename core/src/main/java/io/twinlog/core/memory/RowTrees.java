package io.twinlog.core.memory;

import io.twinlog.core.offheap.Memory;

/**
 * Searches and changes a table's sorted sets of rows. A set is known by its root: 0 when it is empty,
 * the row itself when there is one, and otherwise a B+ tree whose only leaf starts small. A change acts
 * at the place where the last {@link #find} ended, and returns the new root.
 */
final class RowTrees {
    /** A node splits in at worst 8 and 56, so no tree that fits the address space is this high. */
    private static final int MAX_HEIGHT = 16;

    private static final int SMALLEST_CAPACITY = 4;
    private static final int GROWTH_FACTOR = 4;
    private static final int MERGE_BELOW = TreeNode.FULL_CAPACITY / 4;
    private static final int MERGED_LIMIT = TreeNode.FULL_CAPACITY * 3 / 4;
    /** Keys that arrive in order leave nodes this full, instead of half. */
    private static final int KEPT_ON_APPEND = TreeNode.FULL_CAPACITY * 7 / 8;

    private final Heap heap;
    private final int owner;
    private final long[] pathNodes = new long[MAX_HEIGHT];
    private final int[] pathIndexes = new int[MAX_HEIGHT];

    RowTrees(Heap heap, int owner) {
        this.heap = heap;
        this.owner = owner;
    }

    /** Returns the key's row, or 0. */
    long find(long root, byte[] key, int offset, int length) {
        if (root == 0) {
            return 0;
        }
        if (Block.kind(root) == Block.ROW) {
            int order = KeyOrder.compare(key, offset, length, root);
            pathIndexes[0] = order > 0 ? 1 : 0;
            return order == 0 ? root : 0;
        }
        return descend(root, key, offset, length);
    }

    /** Adds the row whose key was not found. */
    long insert(long root, long row) {
        if (root == 0) {
            return row;
        }
        if (Block.kind(root) == Block.ROW) {
            pathNodes[0] = TreeNode.create(heap, owner, 0, SMALLEST_CAPACITY);
            TreeNode.insert(pathNodes[0], 0, root, 0);
            return insertAt(pathNodes[0], 0, row, 0);
        }
        int capacity = TreeNode.capacity(root);
        if (capacity < TreeNode.FULL_CAPACITY && TreeNode.count(root) == capacity) {
            pathNodes[0] = resize(root, capacity * GROWTH_FACTOR);
            return insertAt(pathNodes[0], 0, row, 0);
        }
        return insertAt(root, 0, row, 0);
    }

    /** Puts a row in the place of the one that was found. */
    long replace(long root, long row) {
        if (Block.kind(root) == Block.ROW) {
            return row;
        }
        TaggedAddress.repoint(TreeNode.entryCell(pathNodes[0], pathIndexes[0]), row);
        return root;
    }

    /** Takes out the row that was found. This never makes the tree take more space. */
    long remove(long root) {
        if (Block.kind(root) == Block.ROW) {
            return 0;
        }
        TreeNode.removeEntry(pathNodes[0], pathIndexes[0]);
        if (TreeNode.count(pathNodes[0]) >= MERGE_BELOW) {
            return root;
        }
        boolean empty = TreeNode.count(pathNodes[0]) == 0;
        for (int height = 0; height < TreeNode.height(root); height++) {
            if (empty) {
                empty = removeEmpty(height);
            } else if (!mergeWithNeighbour(height)) {
                break;
            }
        }
        return shrink(root);
    }

    /** Points the tree to the copy of a row, separator or node, after a search for its {@link #keyLeadingTo key}. */
    long repoint(long root, long block, long copy) {
        if (root == block) {
            return copy;
        }
        for (int height = 0; height <= TreeNode.height(root); height++) {
            long node = pathNodes[height];
            int index = pathIndexes[height];
            if (height > 0 && TreeNode.child(node, index) == block) {
                TreeNode.setChild(node, index, copy);
                return root;
            }
            int entry = height == 0 ? index : index - 1;
            if (entry >= 0 && entry < TreeNode.count(node) && TreeNode.keyBlock(node, entry) == block) {
                TaggedAddress.repoint(TreeNode.entryCell(node, entry), copy);
                return root;
            }
        }
        throw new IllegalStateException("a block is missing from its table's index");
    }

    /** A row or separator whose key takes a search through this block. */
    static long keyLeadingTo(long block) {
        if (Block.kind(block) != Block.NODE) {
            return block;
        }
        return TreeNode.isLeaf(block) ? TreeNode.keyBlock(block, 0) : keyLeadingTo(TreeNode.child(block, 0));
    }

    private long descend(long root, byte[] key, int offset, int length) {
        long node = root;
        for (int height = TreeNode.height(root); ; height--) {
            int found = TreeNode.search(node, key, offset, length);
            pathNodes[height] = node;
            if (height == 0) {
                pathIndexes[0] = TreeNode.countBelow(found);
                return found >= 0 ? TreeNode.keyBlock(node, found) : 0;
            }
            pathIndexes[height] = TreeNode.countUpTo(found);
            node = TreeNode.child(node, pathIndexes[height]);
        }
    }

    private long insertAt(long root, int height, long keyBlock, long rightChild) {
        long node = pathNodes[height];
        if (TreeNode.count(node) == TreeNode.FULL_CAPACITY) {
            return splitAndInsert(root, height, keyBlock, rightChild);
        }
        TreeNode.insert(node, pathIndexes[height], keyBlock, rightChild);
        return root;
    }

    private long splitAndInsert(long root, int height, long keyBlock, long rightChild) {
        long node = pathNodes[height];
        int index = pathIndexes[height];
        int kept = index == TreeNode.FULL_CAPACITY ? KEPT_ON_APPEND : TreeNode.FULL_CAPACITY / 2;
        // A leaf sends up a copy of the dividing key, and an inner node the separator itself.
        long separator = height == 0 ? copyKey(TreeNode.keyBlock(node, kept)) : TreeNode.keyBlock(node, kept);
        int firstMoved = height == 0 ? kept : kept + 1;
        long right = TreeNode.create(heap, owner, height, TreeNode.FULL_CAPACITY);
        TreeNode.copyTail(node, firstMoved, right);
        TreeNode.keepFirst(node, kept);
        if (index <= kept) {
            TreeNode.insert(node, index, keyBlock, rightChild);
        } else {
            TreeNode.insert(right, index - firstMoved, keyBlock, rightChild);
        }
        if (node != root) {
            return insertAt(root, height + 1, separator, right);
        }
        long newRoot = TreeNode.create(heap, owner, height + 1, TreeNode.FULL_CAPACITY);
        TreeNode.setChild(newRoot, 0, node);
        TreeNode.insert(newRoot, 0, separator, right);
        return newRoot;
    }

    /** Returns true if that left the parent empty too. */
    private boolean removeEmpty(int height) {
        long parent = pathNodes[height + 1];
        heap.free(pathNodes[height]);
        if (TreeNode.count(parent) == 0) {
            return true;
        }
        heap.free(TreeNode.removeChild(parent, pathIndexes[height + 1]));
        return false;
    }

    /** Entries never shift between neighbours: that would need a new separator, and a delete could then take space. */
    private boolean mergeWithNeighbour(int height) {
        int index = pathIndexes[height + 1];
        return TreeNode.count(pathNodes[height]) < MERGE_BELOW
                && (merge(pathNodes[height + 1], index) || merge(pathNodes[height + 1], index + 1));
    }

    private boolean merge(long parent, int rightIndex) {
        if (rightIndex < 1 || rightIndex > TreeNode.count(parent)) {
            return false;
        }
        long left = TreeNode.child(parent, rightIndex - 1);
        long right = TreeNode.child(parent, rightIndex);
        if (TreeNode.count(left) + TreeNode.count(right) >= MERGED_LIMIT) {
            return false;
        }
        long separator = TreeNode.removeChild(parent, rightIndex);
        TreeNode.absorb(left, separator, right);
        if (TreeNode.isLeaf(left)) {
            heap.free(separator);
        }
        heap.free(right);
        return true;
    }

    private long shrink(long root) {
        int count = TreeNode.count(root);
        if (!TreeNode.isLeaf(root)) {
            if (count > 0) {
                return root;
            }
            long onlyChild = TreeNode.child(root, 0);
            heap.free(root);
            return shrink(onlyChild);
        }
        if (count == 1) {
            long onlyRow = TreeNode.keyBlock(root, 0);
            heap.free(root);
            return onlyRow;
        }
        int smaller = TreeNode.capacity(root) / GROWTH_FACTOR;
        return count <= smaller / 2 ? resize(root, smaller) : root;
    }

    private long resize(long leaf, int capacity) {
        long resized = TreeNode.create(heap, owner, 0, capacity);
        TreeNode.copyTail(leaf, 0, resized);
        heap.free(leaf);
        return resized;
    }

    private long copyKey(long row) {
        int length = Block.keyLength(row);
        long separator = heap.allocate(Block.SEPARATOR, owner, Block.HEADER_BYTES + length);
        Block.setLengths(separator, length, 0);
        Memory.copy(Block.keyAddress(row), Block.keyAddress(separator), length);
        return separator;
    }
}
