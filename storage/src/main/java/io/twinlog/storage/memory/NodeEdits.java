package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.TreeNode.childCell;
import static io.twinlog.storage.memory.TreeNode.count;
import static io.twinlog.storage.memory.TreeNode.entryCell;
import static io.twinlog.storage.memory.TreeNode.fencedLength;
import static io.twinlog.storage.memory.TreeNode.isInner;
import static io.twinlog.storage.memory.TreeNode.keyBlock;
import static io.twinlog.storage.memory.TreeNode.prefixLength;
import static io.twinlog.storage.memory.TreeNode.separatorCell;

import io.twinlog.storage.offheap.Memory;
import io.twinlog.storage.offheap.Touches;

/** Changes to the contents of a {@link TreeNode}. The caller has marked the latch that guards it as changing. */
final class NodeEdits {
    /** A prefix beyond the fenced bytes costs each search the load of a key, so it must save this many bytes. */
    private static final int WORTHWHILE_BYTES = 3;

    private NodeEdits() {}

    /** Makes an empty node with no parent. It is changing, and stays so if its bucket's latch is to guard it. */
    static long create(Allocator allocator, int owner, int sizeClass, int hash) {
        long node = allocator.allocate(Block.INDEX, owner, sizeClass);
        Latch.shut(TreeNode.latch(node));
        TreeNode.setShape(node, 0, 0, 0);
        TreeNode.setParent(node, hash, 0);
        markUnused(node, 0, TreeNode.capacity(node));
        return node;
    }

    static void free(long node, Allocator allocator) {
        Latch.shut(TreeNode.latch(node));
        allocator.free(node);
    }

    static void insertRow(long leaf, int index, long row) {
        boolean fits = hasPrefix(leaf, row);
        move(entryCell(leaf, index), entryCell(leaf, index + 1), count(leaf) - index);
        TreeNode.addToCount(leaf, 1);
        Memory.putLong(entryCell(leaf, index), TaggedAddress.of(TaggedAddress.tag(wordAfterPrefix(leaf, row)), row));
        if (!fits) {
            refit(leaf, fencedLength(leaf), true);
        }
    }

    /** Adds a separator, and the child to the right of it. */
    static void insertChild(long node, int index, long separator, long child) {
        boolean fits = hasPrefix(node, separator);
        int later = count(node) - index;
        move(entryCell(node, index), entryCell(node, index + 1), later);
        move(separatorCell(node, index), separatorCell(node, index + 1), later);
        move(childCell(node, index + 1), childCell(node, index + 2), later);
        TreeNode.addToCount(node, 1);
        Memory.putLong(entryCell(node, index), wordAfterPrefix(node, separator));
        Memory.putLong(separatorCell(node, index), TaggedAddress.of(0, separator));
        setChild(node, index + 1, child);
        if (!fits) {
            refit(node, fencedLength(node), true);
        }
    }

    static void setChild(long node, int index, long child) {
        Memory.putLong(childCell(node, index), TaggedAddress.of(0, child));
        TreeNode.setParent(child, TreeNode.hash(node), node);
    }

    static void removeEntry(long node, int index) {
        int count = count(node) - 1;
        move(entryCell(node, index + 1), entryCell(node, index), count - index);
        Memory.putLong(entryCell(node, count), TreeNode.ABOVE_ALL);
        TreeNode.setShape(node, count, fencedLength(node), count == 0 ? fencedLength(node) : prefixLength(node));
    }

    /** Takes out a separator, and the child to the right of it. */
    static void removeChild(long node, int index) {
        int later = count(node) - 1 - index;
        move(separatorCell(node, index + 1), separatorCell(node, index), later);
        move(childCell(node, index + 2), childCell(node, index + 1), later);
        removeEntry(node, index);
    }

    /** Replaces the target's contents with the entries from {@code first} on, and the children around them. */
    static void copyTail(long source, int first, long target, int fencedLength) {
        markUnused(target, 0, count(target));
        TreeNode.setShape(target, 0, fencedLength, prefixLength(source));
        append(source, first, target);
        refit(target, fencedLength, false);
    }

    static void keepFirst(long node, int count, int fencedLength) {
        markUnused(node, count, count(node));
        TreeNode.setShape(node, count, fencedLength, prefixLength(node));
        refit(node, fencedLength, false);
    }

    /** Appends the right neighbour's contents. Between inner nodes, the separator joins them. */
    static void absorb(long node, long separator, long right) {
        int fenced = Math.min(fencedLength(node), fencedLength(right));
        boolean entriesDiffer = isInner(node) || (count(node) > 0 && prefixLength(node) != prefixLength(right));
        if (isInner(node)) {
            Memory.putLong(separatorCell(node, count(node)), TaggedAddress.of(0, separator));
            TreeNode.addToCount(node, 1);
        } else if (count(node) == 0) {
            TreeNode.setShape(node, 0, fenced, prefixLength(right));
        }
        append(right, 0, node);
        refit(node, fenced, entriesDiffer);
    }

    /** Makes an inner node's children point to it. */
    static void claimChildren(long node, int first) {
        for (int i = count(node); i >= first; i--) {
            TreeNode.setParent(TreeNode.child(node, i), TreeNode.hash(node), node);
        }
    }

    private static void append(long source, int first, long target) {
        int moved = count(source) - first;
        int at = count(target);
        move(entryCell(source, first), entryCell(target, at), moved);
        TreeNode.addToCount(target, moved);
        if (isInner(source)) {
            move(separatorCell(source, first), separatorCell(target, at), moved);
            move(childCell(source, first), childCell(target, at), moved + 1);
            claimChildren(target, at);
        }
    }

    /** Chooses the prefix anew, and rewrites the entries if its length changes or they are known to be wrong. */
    private static void refit(long node, int fenced, boolean entriesWrong) {
        int count = count(node);
        int shared = count < 2 ? fenced : KeyOrder.commonLength(keyBlock(node, 0), keyBlock(node, count - 1));
        int prefixLength = shared >= fenced + WORTHWHILE_BYTES ? shared : fenced;
        boolean rewrite = entriesWrong || prefixLength != prefixLength(node);
        TreeNode.setShape(node, count, fenced, prefixLength);
        if (rewrite) {
            rewriteEntries(node, count);
        }
    }

    private static void rewriteEntries(long node, int count) {
        boolean inner = isInner(node);
        long cells = inner ? separatorCell(node, 0) : entryCell(node, 0);
        int touched = 0;
        for (int i = 0; i < count; i++) {
            touched += (int) Memory.getLong(TaggedAddress.blockAt(cells + (long) i * Long.BYTES));
        }
        Touches.keep(touched);
        for (int i = 0; i < count; i++) {
            long block = TaggedAddress.blockAt(cells + (long) i * Long.BYTES);
            long word = wordAfterPrefix(node, block);
            Memory.putLong(entryCell(node, i), inner ? word : TaggedAddress.of(TaggedAddress.tag(word), block));
        }
    }

    private static boolean hasPrefix(long node, long block) {
        return prefixLength(node) == fencedLength(node)
                || KeyOrder.commonLength(block, keyBlock(node, 0)) >= prefixLength(node);
    }

    private static long wordAfterPrefix(long node, long block) {
        return KeyOrder.wordAt(block, prefixLength(node));
    }

    private static void markUnused(long node, int first, int end) {
        for (int i = first; i < end; i++) {
            Memory.putLong(entryCell(node, i), TreeNode.ABOVE_ALL);
        }
    }

    private static void move(long from, long to, int words) {
        Memory.copy(from, to, (long) words * Long.BYTES);
    }
}
