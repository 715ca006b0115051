package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.MemoryTable.ABSENT;

import io.twinlog.protocol.ByteSink;
import java.util.Objects;
import java.util.function.Consumer;

/** Puts and deletes rows for one access, at the place that its {@link KeyCursor} has opened for writing. */
final class RowEditor {
    /** Below {@link TreeBalancer#MERGE_BELOW}, a merge is tried at every so many deletes. */
    private static final int MERGE_INTERVAL = 4;

    final Allocator allocator;

    private final TableSet set;
    private final HeldLatches latches;
    private final KeyCursor cursor;
    private final int leastDepth;
    private final TreeBalancer reshaper;
    private final EmptyLeaves emptyLeaves;
    private final Consumer<EmptyLeaves.Note> tidyNoted;

    /** @param leastDepth it merges no hash segments into a shallower one */
    RowEditor(TableSet set, Allocator allocator, HeldLatches latches, KeyCursor cursor, int leastDepth) {
        this.leastDepth = leastDepth;
        this.set = set;
        this.allocator = allocator;
        this.latches = latches;
        this.cursor = cursor;
        this.reshaper = new TreeBalancer(set, allocator, latches);
        this.emptyLeaves = new EmptyLeaves(set);
        this.tidyNoted = note -> tidy(Objects.requireNonNull(set.live(note.owner)), note.leaf, note.tries);
    }

    int put(MemoryTable table, int hash, RowKey key, byte[] value, int offset, int length, ByteSink old) {
        long oldRow = cursor.findRow(key.array(), key.offset(), key.length());
        int oldLength = oldRow == 0 ? ABSENT : RowLayout.appendValue(oldRow, old);
        if (oldRow != 0 && RowLayout.keepsItsSize(oldRow, length)) {
            overwrite(oldRow, value, offset, length);
        } else {
            replaceRow(table, hash, oldRow, RowLayout.create(allocator, table.owner, key, value, offset, length));
        }
        tally(table, key, value, offset, length, old, oldLength);
        return oldLength;
    }

    int remove(MemoryTable table, int hash, RowKey key, ByteSink old) {
        long row = cursor.findRow(key.array(), key.offset(), key.length());
        if (row == 0) {
            cursor.close();
            return ABSENT;
        }
        int oldLength = RowLayout.appendValue(row, old);
        replaceRow(table, hash, row, 0);
        tally(table, key, key.array(), 0, ABSENT, old, oldLength);
        return oldLength;
    }

    void overwrite(long row, byte[] value, int offset, int length) {
        long oldLease = allocator.leaseRows.leaseOf(row);
        Latch.beginChange(cursor.latch);
        RowLayout.overwrite(row, value, offset, length);
        Latch.endChange(cursor.latch);
        allocator.leaseRows.enrol(row, oldLease);
    }

    /** Puts a new row in the place of the one that the cursor found, and frees that. Either may be 0. */
    void replaceRow(MemoryTable table, int hash, long oldRow, long row) {
        swap(table, hash, oldRow, row);
        if (oldRow != 0) {
            RowLayout.free(allocator, oldRow);
        }
        if (row != 0) {
            allocator.leaseRows.enrol(row, 0);
        }
    }

    /** Makes the table point to a block in place of the one that the cursor found. Either may be 0. It frees neither. */
    void swap(MemoryTable table, int hash, long found, long block) {
        if (found == 0 && block == 0) {
            cursor.close();
        } else if (found == 0) {
            insert(table, hash, block);
        } else if (block == 0) {
            takeOut(table, hash, found);
        } else {
            Latch.beginChange(cursor.latch);
            TaggedAddress.repoint(cellOf(found), block);
            Latch.endChange(cursor.latch);
        }
    }

    /** Counts a write in the table's rows and checksum. The old value has just been appended to the sink. */
    void tally(MemoryTable table, RowKey key, byte[] value, int offset, int length, ByteSink old, int oldLength) {
        long keyHash = RowHash.ofKey(key.array(), key.offset(), key.length());
        long added = length == ABSENT ? 0 : RowHash.of(keyHash, value, offset, length);
        long removed = oldLength == ABSENT ? 0 : RowHash.of(keyHash, old.array(), old.size() - oldLength, oldLength);
        allocator.counters.addRows(
                table.owner, (length == ABSENT ? 0 : 1) - (oldLength == ABSENT ? 0 : 1), added - removed);
    }

    private void takeOut(MemoryTable table, int hash, long row) {
        Latch.beginChange(cursor.latch);
        if (cursor.root != 0) {
            removeFromTree(table, cursor.place);
        } else if (cursor.place == row) {
            replaceGroup(table, hash, cursor.latch, cursor.cell, 0);
        } else {
            NodeEdits.removeEntry(cursor.place, cursor.found);
            replaceGroup(table, hash, cursor.latch, cursor.cell, shrink(cursor.place));
        }
    }

    /** The cell that points to the row which the cursor found. */
    long cellOf(long row) {
        return cursor.place == row ? cursor.cell : TreeNode.entryCell(cursor.place, cursor.found);
    }

    /** Tries again to get rid of the leaves that this access emptied. It must hold no latches, and will hold none. */
    void retryMerges() {
        emptyLeaves.retry(latches, tidyNoted);
    }

    void forgetMerges() {
        emptyLeaves.clear();
    }

    private void insert(MemoryTable table, int hash, long row) {
        long latch = cursor.latch;
        long place = cursor.place;
        Latch.beginChange(latch);
        if (place == 0) {
            int size = Bucket.add(latch, TaggedAddress.of(hash, row), allocator, table.owner);
            Latch.endChange(latch);
            if (table.hashIndex().grew(hash, size, allocator, latches)) {
                set.hasOverdueSplits = true;
            }
            return;
        }
        if (cursor.root == 0) {
            TaggedAddress.repoint(cursor.cell, addToGroup(table, hash, place, ~cursor.found, row));
        } else if (TreeNode.count(place) < TreeNode.CAPACITY) {
            NodeEdits.insertRow(place, ~cursor.found, row);
        } else {
            reshaper.splitAndInsert(table, place, ~cursor.found, row);
        }
        Latch.endChange(latch);
    }

    /** Adds a row to the row or leaf that a bucket holds for its hash, and returns what the bucket is to hold. */
    private long addToGroup(MemoryTable table, int hash, long group, int index, long row) {
        long leaf = group;
        if (Block.kind(group) == Block.ROW) {
            leaf = NodeEdits.create(allocator, table.owner, SizeClass.TINY_LEAF, hash);
            NodeEdits.insertRow(leaf, 0, group);
        } else if (TreeNode.count(group) == TreeNode.CAPACITY) {
            latches.adopt(TreeNode.latch(leaf), Latch.holding(cursor.latch));
            long root = TreeBalancer.plant(leaf, allocator);
            reshaper.splitAndInsert(table, leaf, index, row);
            Latch.endChange(TreeNode.latch(leaf));
            return root;
        } else if (TreeNode.count(group) == TreeNode.capacity(group)) {
            leaf = resize(group, Block.sizeClass(group) + 1);
        }
        NodeEdits.insertRow(leaf, index, row);
        return leaf;
    }

    /** Returns the least that a bucket need hold for the rows of this leaf. */
    private long shrink(long leaf) {
        int count = TreeNode.count(leaf);
        if (count <= 1) {
            long onlyRow = count == 0 ? 0 : TreeNode.row(leaf, 0);
            NodeEdits.free(leaf, allocator);
            return onlyRow;
        }
        int sizeClass = Block.sizeClass(leaf);
        boolean fitsSmaller = sizeClass > SizeClass.TINY_LEAF && count <= TreeNode.capacityOf(sizeClass - 1) / 2;
        return fitsSmaller ? resize(leaf, sizeClass - 1) : leaf;
    }

    private long resize(long leaf, int sizeClass) {
        long resized = NodeEdits.create(allocator, Block.owner(leaf), sizeClass, TreeNode.hash(leaf));
        NodeEdits.copyTail(leaf, 0, resized, 0);
        NodeEdits.free(leaf, allocator);
        return resized;
    }

    /** Gives the hash another block, or none, and ends the bucket's change. */
    private void replaceGroup(MemoryTable table, int hash, long bucket, long cell, long group) {
        if (group == 0) {
            Bucket.remove(bucket, cell, allocator);
        } else {
            TaggedAddress.repoint(cell, group);
        }
        Latch.endChange(bucket);
        if (Bucket.isEmpty(bucket)) {
            table.hashIndex().shrank(hash, leastDepth, allocator, latches);
        }
    }

    private void removeFromTree(MemoryTable table, long leaf) {
        NodeEdits.removeEntry(leaf, cursor.found);
        int count = TreeNode.count(leaf);
        if (cursor.byKey) {
            // Others may be in the leaf, and may change it as soon as this change ends.
            long seen = Latch.endChange(cursor.latch);
            if (count == 0) {
                emptyLeaves.add(table.owner, leaf, seen, 0);
            }
            return;
        }
        Latch.endChange(cursor.latch);
        if (count < TreeBalancer.MERGE_BELOW && count % MERGE_INTERVAL == 0) {
            tidy(table, leaf, 0);
        }
    }

    /** Merges a leaf that this access holds exclusively. One that stays empty is tried again later. */
    private void tidy(MemoryTable table, long leaf, int tries) {
        boolean ordered = table.index == null;
        if (ordered && TreeBalancer.isAlone(leaf)) {
            return;
        }
        long merged = reshaper.merge(table, leaf);
        if (!ordered && TreeNode.count(merged) < TreeBalancer.MERGE_BELOW && tryUproot(table, merged)) {
            return;
        }
        if (latches.mine != 0 && TreeNode.count(merged) == 0) {
            emptyLeaves.add(table.owner, merged, Latch.read(TreeNode.latch(merged)), tries);
        }
    }

    /** Hands a hashed table's tree that is down to one leaf back to its bucket, if it can latch that. */
    private boolean tryUproot(MemoryTable table, long leaf) {
        int hash = TreeNode.hash(leaf);
        long bucket;
        synchronized (table) {
            bucket = TreeBalancer.isAlone(leaf) ? table.hashIndex().tryTakeBucket(hash, latches) : 0;
        }
        if (bucket == 0) {
            return false;
        }
        Latch.beginChange(bucket);
        Latch.shut(TreeNode.latch(leaf));
        NodeEdits.free(TreeNode.parent(leaf), allocator);
        TreeNode.setParent(leaf, hash, 0);
        replaceGroup(table, hash, bucket, Bucket.find(bucket, hash), shrink(leaf));
        return true;
    }
}
