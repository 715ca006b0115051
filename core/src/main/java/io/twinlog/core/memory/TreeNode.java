package io.twinlog.core.memory;

import io.twinlog.core.offheap.Memory;

/**
 * The layout of a B+ tree node, and searches and edits within one. A leaf's entries point to rows. An
 * inner node's point to separators, and it has one child more than it has entries: child {@code i + 1}
 * holds the keys from separator {@code i} on.
 *
 * <p>The node stores the prefix that its keys share, and tags each entry with the bits that follow it.
 * So a search loads a key only when tags tie. In an inner node the pointer to the child on a separator's right
 * is tagged with the bits after those, since text keys spend many bits on little.
 */
final class TreeNode {
    static final int FULL_CAPACITY = 64;

    private static final int STRIDE = 8;
    private static final int COUNT = Block.HEADER_BYTES;
    private static final int CAPACITY = COUNT + Short.BYTES;
    private static final int HEIGHT = CAPACITY + Short.BYTES;
    private static final int PREFIX_LENGTH = HEIGHT + Short.BYTES;
    private static final int PREFIX = PREFIX_LENGTH + Short.BYTES;
    private static final int MAX_PREFIX_BYTES = 48;
    private static final int ENTRIES = PREFIX + MAX_PREFIX_BYTES;
    private static final int CHILDREN = ENTRIES + FULL_CAPACITY * TaggedAddress.BYTES;

    private TreeNode() {}

    /** Makes an empty node. A leaf has height 0, and only a leaf may have less than the full capacity. */
    static long create(Heap heap, int owner, int height, int capacity) {
        long node = heap.allocate(Block.NODE, owner, bytes(height, capacity));
        Memory.putShort(node + COUNT, 0);
        Memory.putShort(node + CAPACITY, capacity);
        Memory.putShort(node + HEIGHT, height);
        Memory.putShort(node + PREFIX_LENGTH, 0);
        return node;
    }

    static int bytes(int height, int capacity) {
        return height == 0 ? ENTRIES + capacity * TaggedAddress.BYTES : CHILDREN + (FULL_CAPACITY + 1) * Long.BYTES;
    }

    static int count(long node) {
        return Memory.getShort(node + COUNT);
    }

    static int capacity(long node) {
        return Memory.getShort(node + CAPACITY);
    }

    static int height(long node) {
        return Memory.getShort(node + HEIGHT);
    }

    static boolean isLeaf(long node) {
        return height(node) == 0;
    }

    static long entryCell(long node, int index) {
        return node + ENTRIES + (long) index * TaggedAddress.BYTES;
    }

    /** The row or separator of an entry. */
    static long keyBlock(long node, int index) {
        return TaggedAddress.block(Memory.getLong(entryCell(node, index)));
    }

    static long child(long node, int index) {
        return TaggedAddress.block(Memory.getLong(childCell(node, index)));
    }

    static void setChild(long node, int index, long child) {
        TaggedAddress.repoint(childCell(node, index), child);
    }

    /** Returns the index of the key's entry, or the complement ({@code ~}) of the index that it would get. */
    static int search(long node, byte[] key, int offset, int length) {
        int count = count(node);
        int prefixLength = prefixLength(node);
        int order = KeyOrder.compareBytes(key, offset, node + PREFIX, Math.min(length, prefixLength));
        if (order != 0 || length < prefixLength) {
            return order > 0 ? ~count : ~0;
        }
        long word = KeyOrder.word(key, offset + prefixLength, length - prefixLength);
        int tag = TaggedAddress.tag(word);
        int low = firstTagAtLeast(node, count, tag);
        int high = low;
        while (high < count && tag(node, high) == tag) {
            high++;
        }
        while (low < high) {
            int middle = (low + high) >>> 1;
            order = isLeaf(node) ? 0 : secondTag(word) - TaggedAddress.tag(Memory.getLong(childCell(node, middle + 1)));
            if (order == 0) {
                order = KeyOrder.compare(key, offset, length, keyBlock(node, middle));
            }
            if (order == 0) {
                return middle;
            } else if (order < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return ~low;
    }

    /** Turns the result of a search into the number of entries that are not above the key: its child's index. */
    static int countUpTo(int searchResult) {
        return searchResult >= 0 ? searchResult + 1 : ~searchResult;
    }

    /** Turns the result of a search into the number of entries that are below the key. */
    static int countBelow(int searchResult) {
        return searchResult >= 0 ? searchResult : ~searchResult;
    }

    /** Queues the first few rows of a leaf that, by their tags alone, may start with these bytes. */
    static void queueCandidates(long leaf, byte[] key, int offset, int length, int limit, CacheWarmer warmer) {
        int count = count(leaf);
        int skipped = Math.min(length, prefixLength(leaf));
        if (KeyOrder.compareBytes(key, offset, leaf + PREFIX, skipped) != 0) {
            return;
        }
        long word = KeyOrder.word(key, offset + skipped, length - skipped);
        int highestTag = TaggedAddress.tag(word | ~KeyOrder.mask(length - skipped));
        int first = firstTagAtLeast(leaf, count, TaggedAddress.tag(word));
        for (int i = first; i < Math.min(count, first + limit) && tag(leaf, i) <= highestTag; i++) {
            warmer.addBlock(keyBlock(leaf, i));
        }
    }

    /** Adds an entry to a node that has room. An inner node also gains the child to the right of it. */
    static void insert(long node, int index, long keyBlock, long rightChild) {
        int count = count(node);
        Memory.copy(entryCell(node, index), entryCell(node, index + 1), (long) (count - index) * TaggedAddress.BYTES);
        if (!isLeaf(node)) {
            Memory.copy(childCell(node, index + 1), childCell(node, index + 2), (long) (count - index) * Long.BYTES);
            setChild(node, index + 1, rightChild);
        }
        setCount(node, count + 1);
        int prefixLength = prefixLength(node);
        if (count > 0
                && Block.keyLength(keyBlock) >= prefixLength
                && KeyOrder.commonLength(Block.keyAddress(keyBlock), node + PREFIX, prefixLength) == prefixLength) {
            setEntry(node, index, keyBlock, prefixLength);
        } else {
            Memory.putLong(entryCell(node, index), TaggedAddress.of(0, keyBlock));
            retag(node, sharedLength(node));
        }
    }

    static void removeEntry(long node, int index) {
        int count = count(node) - 1;
        Memory.copy(entryCell(node, index + 1), entryCell(node, index), (long) (count - index) * TaggedAddress.BYTES);
        setCount(node, count);
    }

    /** Takes out a child and the separator on one side of it, and returns that separator. */
    static long removeChild(long node, int index) {
        Memory.copy(childCell(node, index + 1), childCell(node, index), (long) (count(node) - index) * Long.BYTES);
        int separatorIndex = Math.max(0, index - 1);
        long separator = keyBlock(node, separatorIndex);
        removeEntry(node, separatorIndex);
        return separator;
    }

    /** Fills an empty node with the entries from {@code first} on, and the children around them. */
    static void copyTail(long source, int first, long target) {
        int count = count(source) - first;
        Memory.copy(source + PREFIX_LENGTH, target + PREFIX_LENGTH, ENTRIES - PREFIX_LENGTH);
        Memory.copy(entryCell(source, first), entryCell(target, 0), (long) count * TaggedAddress.BYTES);
        if (!isLeaf(source)) {
            Memory.copy(childCell(source, first), childCell(target, 0), (count + 1L) * Long.BYTES);
        }
        keepFirst(target, count);
    }

    /** Cuts the node short. The keys that are left may share a longer prefix. */
    static void keepFirst(long node, int count) {
        setCount(node, count);
        int shared = sharedLength(node);
        if (shared != prefixLength(node)) {
            retag(node, shared);
        }
    }

    /** Appends the right neighbour's contents. Between inner nodes, the separator joins them. */
    static void absorb(long node, long separator, long right) {
        int count = count(node);
        if (!isLeaf(node)) {
            Memory.putLong(entryCell(node, count++), TaggedAddress.of(0, separator));
            Memory.copy(childCell(right, 0), childCell(node, count), (count(right) + 1L) * Long.BYTES);
        }
        Memory.copy(entryCell(right, 0), entryCell(node, count), (long) count(right) * TaggedAddress.BYTES);
        setCount(node, count + count(right));
        retag(node, sharedLength(node));
    }

    /** Counts lower tags, first one in each stride and then all of one stride. These loads do not wait for each other. */
    private static int firstTagAtLeast(long node, int count, int tag) {
        if (count <= STRIDE) {
            return countLower(node, 0, 1, count, tag);
        }
        int first = STRIDE * countLower(node, STRIDE - 1, STRIDE, count, tag);
        return first + countLower(node, first, 1, count, tag);
    }

    private static int countLower(long node, int first, int step, int count, int tag) {
        int lower = 0;
        for (int i = 0; i < STRIDE; i++) {
            int index = first + i * step;
            lower += ((tag(node, Math.min(index, count)) - tag) & (index - count)) >>> 31;
        }
        return lower;
    }

    private static int sharedLength(long node) {
        long first = keyBlock(node, 0);
        long last = keyBlock(node, count(node) - 1);
        int limit = Math.min(MAX_PREFIX_BYTES, Math.min(Block.keyLength(first), Block.keyLength(last)));
        return KeyOrder.commonLength(Block.keyAddress(first), Block.keyAddress(last), limit);
    }

    private static void retag(long node, int prefixLength) {
        Memory.putShort(node + PREFIX_LENGTH, prefixLength);
        Memory.copy(Block.keyAddress(keyBlock(node, 0)), node + PREFIX, prefixLength);
        for (int i = count(node) - 1; i >= 0; i--) {
            setEntry(node, i, keyBlock(node, i), prefixLength);
        }
    }

    private static void setEntry(long node, int index, long keyBlock, int prefixLength) {
        long word = KeyOrder.word(Block.keyAddress(keyBlock) + prefixLength, Block.keyLength(keyBlock) - prefixLength);
        Memory.putLong(entryCell(node, index), TaggedAddress.of(TaggedAddress.tag(word), keyBlock));
        if (!isLeaf(node)) {
            Memory.putLong(childCell(node, index + 1), TaggedAddress.of(secondTag(word), child(node, index + 1)));
        }
    }

    private static int secondTag(long word) {
        return TaggedAddress.tag(word << TaggedAddress.TAG_BITS);
    }

    private static int tag(long node, int index) {
        return TaggedAddress.tag(Memory.getLong(entryCell(node, index)));
    }

    private static int prefixLength(long node) {
        return Memory.getShort(node + PREFIX_LENGTH);
    }

    private static void setCount(long node, int count) {
        Memory.putShort(node + COUNT, count);
    }

    private static long childCell(long node, int index) {
        return node + CHILDREN + (long) index * Long.BYTES;
    }
}
