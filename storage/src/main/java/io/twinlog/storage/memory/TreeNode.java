package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.Memory;

/**
 * The layout of a B+ tree node, and searches within one. A leaf has an entry for each row. An inner node has one for
 * each separator, and one child more: child {@code i + 1} holds the keys from separator {@code i} on.
 *
 * <p>All of a node's keys share a prefix, and an entry holds the bits that follow it, so a search loads a key only when
 * those tie. In a leaf they are the tag of the row's address, and in an inner node they fill the word. The prefix itself
 * is not stored, and so may be of any length. Most of it is <i>fenced</i>: the separators on both sides of the node
 * share it, and so does every key that a search brings there. The rest, if any, is read from the first key.
 *
 * <p>A search is safe while the node changes, though then it may be wrong. {@link NodeEdits} makes the changes.
 */
final class TreeNode {
    static final int CAPACITY = 60;

    private static final int SHAPE = Block.HEADER_BYTES;
    private static final int PARENT = SHAPE + Long.BYTES;
    /** It lies after the words that a hole overwrites, so its version outlives the node. */
    private static final int LATCH = PARENT + Long.BYTES;

    private static final int ENTRIES = LATCH + Long.BYTES;

    static final int LEAF_BYTES = ENTRIES + CAPACITY * Long.BYTES;

    private static final int CHILDREN = LEAF_BYTES;
    private static final int SEPARATORS = CHILDREN + (CAPACITY + 1) * Long.BYTES;

    static final int INNER_BYTES = SEPARATORS + CAPACITY * Long.BYTES;

    /** Fills the unused entries. No key is above it, so a search need not know the count. */
    static final long ABOVE_ALL = -1;
    /** The part of a leaf's entry that is compared. */
    static final long TAG_MASK = -1L << TaggedAddress.ADDRESS_BITS;

    /** After the first step of a binary search, which leaves this many entries less one to choose from. */
    static final int LATER_STEPS = Integer.highestOneBit(CAPACITY);

    static final int FIRST_STEP = CAPACITY + 1 - LATER_STEPS;

    private static final int LINE_BITS = Integer.numberOfTrailingZeros(SizeClass.LINE_BYTES);
    private static final int FIELD_BITS = 16;
    private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

    private TreeNode() {}

    static long latch(long node) {
        // A stale pointer may be to anything, and some processors fault on an atomic load that is not aligned.
        return (node & -SizeClass.LINE_BYTES) + LATCH;
    }

    static boolean isInner(long block) {
        return Block.sizeClass(block) == SizeClass.INNER_NODE;
    }

    static int count(long node) {
        return Math.min((int) Memory.getLong(node + SHAPE) & FIELD_MASK, capacity(node));
    }

    static int capacity(long node) {
        return capacityOf(Block.sizeClass(node));
    }

    static int capacityOf(int sizeClass) {
        return Math.min(CAPACITY, (SizeClass.bytes(sizeClass) - ENTRIES) >> 3);
    }

    static int fencedLength(long node) {
        return (int) (Memory.getLong(node + SHAPE) >>> FIELD_BITS) & FIELD_MASK;
    }

    static int prefixLength(long node) {
        return (int) (Memory.getLong(node + SHAPE) >>> (2 * FIELD_BITS)) & FIELD_MASK;
    }

    static void setShape(long node, int count, int fencedLength, int prefixLength) {
        Memory.putLong(
                node + SHAPE, count | (long) fencedLength << FIELD_BITS | (long) prefixLength << (2 * FIELD_BITS));
    }

    static void addToCount(long node, int change) {
        Memory.putLong(node + SHAPE, Memory.getLong(node + SHAPE) + change);
    }

    /** The parent, or 0 for a root. It is changed only under the table's monitor. */
    static long parent(long node) {
        return (Memory.getLong(node + PARENT) << LINE_BITS) & (AddressSpace.BYTES - 1);
    }

    /** The hash under which a hashed table keeps the node's tree. */
    static int hash(long node) {
        return (int) (Memory.getLong(node + PARENT) >>> Integer.SIZE);
    }

    static void setParent(long node, int hash, long parent) {
        Memory.putLong(node + PARENT, (long) hash << Integer.SIZE | parent >>> LINE_BITS);
    }

    static long entryCell(long node, int index) {
        return node + ENTRIES + (long) index * Long.BYTES;
    }

    static long childCell(long node, int index) {
        return node + CHILDREN + (long) index * Long.BYTES;
    }

    static long separatorCell(long node, int index) {
        return node + SEPARATORS + (long) index * Long.BYTES;
    }

    static long row(long leaf, int index) {
        return TaggedAddress.blockAt(entryCell(leaf, index));
    }

    static int tag(long leaf, int index) {
        return TaggedAddress.tag(Memory.getLong(entryCell(leaf, index)));
    }

    static long child(long node, int index) {
        return TaggedAddress.blockAt(childCell(node, index));
    }

    static long separator(long node, int index) {
        return TaggedAddress.blockAt(separatorCell(node, index));
    }

    /** The row or separator of an entry. */
    static long keyBlock(long node, int index) {
        return isInner(node) ? separator(node, index) : row(node, index);
    }

    static int indexOfChild(long node, long child) {
        for (int i = count(node); i >= 0; i--) {
            if (child(node, i) == child) {
                return i;
            }
        }
        throw new IllegalStateException("a tree node is missing from its parent");
    }

    /** Returns the index of the key's row, or the complement ({@code ~}) of the index that it would get. */
    static int search(long leaf, byte[] key, int offset, int length) {
        long probe = probe(leaf, key, offset, length) & TAG_MASK;
        int lower = Block.sizeClass(leaf) == SizeClass.LEAF
                ? countLower(leaf, probe)
                : countLower(leaf, probe, count(leaf));
        return searchRows(
                leaf, lower, endOfTags(leaf, lower, count(leaf), TaggedAddress.tag(probe)), key, offset, length);
    }

    /** Finishes the search of a leaf. The rows before {@code first} are below the key, and those from {@code end} on above it. */
    static int searchRows(long leaf, int first, int end, byte[] key, int offset, int length) {
        int low = first;
        int high = end;
        while (low < high) {
            int middle = (low + high) >>> 1;
            int order = KeyOrder.compare(key, offset, length, row(leaf, middle));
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

    /** The index of the child whose range has the key. */
    static int childIndex(long node, byte[] key, int offset, int length) {
        long probe = probe(node, key, offset, length);
        return settleChild(node, countLower(node, probe), probe, key, offset, length);
    }

    /** What a key's entry would hold, or a word below or above every entry if the key lacks the node's prefix. */
    static long probe(long node, byte[] key, int offset, int length) {
        int order = compareWithPrefix(node, key, offset, length);
        return order == 0 ? wordAfterPrefix(node, key, offset, length) : order < 0 ? 0 : ABOVE_ALL;
    }

    /** Finishes the search of an inner node, given the number of entries that are lower than the probe. */
    private static int settleChild(long node, int lower, long probe, byte[] key, int offset, int length) {
        int low = Math.min(lower, count(node));
        int high = endOfTies(node, low, probe);
        while (low < high) {
            int middle = (low + high) >>> 1;
            if (KeyOrder.compare(key, offset, length, separator(node, middle)) < 0) {
                high = middle;
            } else {
                low = middle + 1;
            }
        }
        return low;
    }

    /** The end of the run of an inner node's entries from {@code first} that only their separators can tell from the key. */
    static int endOfTies(long node, int first, long probe) {
        int end = first;
        for (int count = count(node); end < count && (Memory.getLong(entryCell(node, end)) ^ probe) >>> 1 == 0; ) {
            end++;
        }
        return end;
    }

    /** One step of a binary search, with no branch: moves the cell on by {@code step} entries if they are all lower. */
    static long advance(long cell, int step, long probe) {
        long entry = Memory.getLong(cell + (step - 1L) * Long.BYTES);
        return cell + ((((entry >>> 1) - (probe >>> 1)) >> 63) & ((long) step * Long.BYTES));
    }

    static int indexOfCell(long node, long cell) {
        return (int) (cell - entryCell(node, 0)) >>> 3;
    }

    /** The end of the run of entries from {@code first} whose tags are at most this one. */
    static int endOfTags(long leaf, int first, int count, int highestTag) {
        int end = first;
        while (end < count && tag(leaf, end) <= highestTag) {
            end++;
        }
        return end;
    }

    /** The highest tag that a row of the leaf can have if its key starts with these bytes. */
    static int highestTag(long leaf, byte[] key, int offset, int length) {
        int known = Math.max(0, length - prefixLength(leaf));
        return TaggedAddress.tag(wordAfterPrefix(leaf, key, offset, length) | ~KeyOrder.mask(known));
    }

    /** True only if the tags show that no other key of the tree starts with the same bytes as this entry's. */
    static boolean standsAlone(long leaf, int index, int bytes) {
        int ignoredBits = Math.max(0, TaggedAddress.TAG_BITS - Byte.SIZE * (bytes - prefixLength(leaf)));
        return index > 0
                && index + 1 < count(leaf)
                && ignoredBits < TaggedAddress.TAG_BITS
                && (tag(leaf, index - 1) ^ tag(leaf, index)) >>> ignoredBits != 0
                && (tag(leaf, index + 1) ^ tag(leaf, index)) >>> ignoredBits != 0;
    }

    /** Turns the result of a search into the number of rows that are not above the key. */
    static int countUpTo(int searchResult) {
        return searchResult >= 0 ? searchResult + 1 : ~searchResult;
    }

    /** Turns the result of a search into the number of rows that are below the key. */
    static int countBelow(int searchResult) {
        return searchResult >= 0 ? searchResult : ~searchResult;
    }

    private static int compareWithPrefix(long node, byte[] key, int offset, int length) {
        int fenced = fencedLength(node);
        int prefixLength = prefixLength(node);
        if (prefixLength == fenced) {
            return 0;
        }
        int end = Math.min(length, prefixLength);
        int order = end <= fenced ? 0 : KeyOrder.compareRange(key, offset, keyBlock(node, 0), fenced, end);
        return order == 0 && length < prefixLength ? -1 : order;
    }

    private static long wordAfterPrefix(long node, byte[] key, int offset, int length) {
        int skipped = Math.min(length, prefixLength(node));
        return KeyOrder.word(key, offset + skipped, length - skipped);
    }

    /** For a node of full capacity. The lowest bit of an entry is ignored, which makes the comparison a subtraction. */
    private static int countLower(long node, long probe) {
        long cell = advance(entryCell(node, 0), FIRST_STEP, probe);
        cell = advance(cell, LATER_STEPS / 2, probe);
        cell = advance(cell, LATER_STEPS / 4, probe);
        cell = advance(cell, LATER_STEPS / 8, probe);
        cell = advance(cell, LATER_STEPS / 16, probe);
        return indexOfCell(node, advance(cell, LATER_STEPS / 32, probe));
    }

    private static int countLower(long leaf, long probe, int count) {
        return endOfTags(leaf, 0, count, TaggedAddress.tag(probe) - 1);
    }
}
