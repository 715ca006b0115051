package io.twinlog.server.memory;

import io.twinlog.server.offheap.Memory;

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
    private static final int MERGE_BELOW = Node.FULL_CAPACITY / 4;
    private static final int MERGED_LIMIT = Node.FULL_CAPACITY * 3 / 4;
    /** Keys that arrive in order leave nodes this full, instead of half. */
    private static final int KEPT_ON_APPEND = Node.FULL_CAPACITY * 7 / 8;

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
            int order = Keys.compare(key, offset, length, root);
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
            pathNodes[0] = Node.create(heap, owner, 0, SMALLEST_CAPACITY);
            Node.insert(pathNodes[0], 0, root, 0);
            return insertAt(pathNodes[0], 0, row, 0);
        }
        int capacity = Node.capacity(root);
        if (capacity < Node.FULL_CAPACITY && Node.count(root) == capacity) {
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
        Entry.repoint(Node.entryCell(pathNodes[0], pathIndexes[0]), row);
        return root;
    }

    /** Takes out the row that was found. This never makes the tree take more space. */
    long remove(long root) {
        if (Block.kind(root) == Block.ROW) {
            return 0;
        }
        Node.removeEntry(pathNodes[0], pathIndexes[0]);
        if (Node.count(pathNodes[0]) >= MERGE_BELOW) {
            return root;
        }
        boolean empty = Node.count(pathNodes[0]) == 0;
        for (int height = 0; height < Node.height(root); height++) {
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
        for (int height = 0; height <= Node.height(root); height++) {
            long node = pathNodes[height];
            int index = pathIndexes[height];
            if (height > 0 && Node.child(node, index) == block) {
                Node.setChild(node, index, copy);
                return root;
            }
            int entry = height == 0 ? index : index - 1;
            if (entry >= 0 && entry < Node.count(node) && Node.keyBlock(node, entry) == block) {
                Entry.repoint(Node.entryCell(node, entry), copy);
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
        return Node.isLeaf(block) ? Node.keyBlock(block, 0) : keyLeadingTo(Node.child(block, 0));
    }

    private long descend(long root, byte[] key, int offset, int length) {
        long node = root;
        for (int height = Node.height(root); ; height--) {
            int found = Node.search(node, key, offset, length);
            pathNodes[height] = node;
            if (height == 0) {
                pathIndexes[0] = Node.countBelow(found);
                return found >= 0 ? Node.keyBlock(node, found) : 0;
            }
            pathIndexes[height] = Node.countUpTo(found);
            node = Node.child(node, pathIndexes[height]);
        }
    }

    private long insertAt(long root, int height, long keyBlock, long rightChild) {
        long node = pathNodes[height];
        if (Node.count(node) == Node.FULL_CAPACITY) {
            return splitAndInsert(root, height, keyBlock, rightChild);
        }
        Node.insert(node, pathIndexes[height], keyBlock, rightChild);
        return root;
    }

    private long splitAndInsert(long root, int height, long keyBlock, long rightChild) {
        long node = pathNodes[height];
        int index = pathIndexes[height];
        int kept = index == Node.FULL_CAPACITY ? KEPT_ON_APPEND : Node.FULL_CAPACITY / 2;
        // A leaf sends up a copy of the dividing key, and an inner node the separator itself.
        long separator = height == 0 ? copyKey(Node.keyBlock(node, kept)) : Node.keyBlock(node, kept);
        int firstMoved = height == 0 ? kept : kept + 1;
        long right = Node.create(heap, owner, height, Node.FULL_CAPACITY);
        Node.copyTail(node, firstMoved, right);
        Node.keepFirst(node, kept);
        if (index <= kept) {
            Node.insert(node, index, keyBlock, rightChild);
        } else {
            Node.insert(right, index - firstMoved, keyBlock, rightChild);
        }
        if (node != root) {
            return insertAt(root, height + 1, separator, right);
        }
        long newRoot = Node.create(heap, owner, height + 1, Node.FULL_CAPACITY);
        Node.setChild(newRoot, 0, node);
        Node.insert(newRoot, 0, separator, right);
        return newRoot;
    }

    /** Returns true if that left the parent empty too. */
    private boolean removeEmpty(int height) {
        long parent = pathNodes[height + 1];
        heap.free(pathNodes[height]);
        if (Node.count(parent) == 0) {
            return true;
        }
        heap.free(Node.removeChild(parent, pathIndexes[height + 1]));
        return false;
    }

    /** Entries never shift between neighbours: that would need a new separator, and a delete could then take space. */
    private boolean mergeWithNeighbour(int height) {
        int index = pathIndexes[height + 1];
        return Node.count(pathNodes[height]) < MERGE_BELOW
                && (merge(pathNodes[height + 1], index) || merge(pathNodes[height + 1], index + 1));
    }

    private boolean merge(long parent, int rightIndex) {
        if (rightIndex < 1 || rightIndex > Node.count(parent)) {
            return false;
        }
        long left = Node.child(parent, rightIndex - 1);
        long right = Node.child(parent, rightIndex);
        if (Node.count(left) + Node.count(right) >= MERGED_LIMIT) {
            return false;
        }
        long separator = Node.removeChild(parent, rightIndex);
        Node.absorb(left, separator, right);
        if (Node.isLeaf(left)) {
            heap.free(separator);
        }
        heap.free(right);
        return true;
    }

    private long shrink(long root) {
        int count = Node.count(root);
        if (!Node.isLeaf(root)) {
            if (count > 0) {
                return root;
            }
            long onlyChild = Node.child(root, 0);
            heap.free(root);
            return shrink(onlyChild);
        }
        if (count == 1) {
            long onlyRow = Node.keyBlock(root, 0);
            heap.free(root);
            return onlyRow;
        }
        int smaller = Node.capacity(root) / GROWTH_FACTOR;
        return count <= smaller / 2 ? resize(root, smaller) : root;
    }

    private long resize(long leaf, int capacity) {
        long resized = Node.create(heap, owner, 0, capacity);
        Node.copyTail(leaf, 0, resized);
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
