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
        long keyHash = RowHash.ofKey(key.array(), key.offset(), key.length());
        int oldAt = old.size();
        long removed = oldRow == 0 ? 0 : RowHash.of(keyHash, RowLayout.appendAndHashValue(oldRow, old));
        long added = RowHash.of(keyHash, store(table, hash, oldRow, key, value, offset, length));
        allocator.counters.addRows(table.owner, oldRow == 0 ? 1 : 0, added - removed);
        return oldRow == 0 ? ABSENT : old.size() - oldAt;
    }

    int remove(MemoryTable table, int hash, RowKey key, ByteSink old) {
        long row = cursor.findRow(key.array(), key.offset(), key.length());
        if (row == 0) {
            cursor.close();
            return ABSENT;
        }
        int oldAt = old.size();
        long keyHash = RowHash.ofKey(key.array(), key.offset(), key.length());
        allocator.counters.addRows(table.owner, -1, -RowHash.of(keyHash, RowLayout.appendAndHashValue(row, old)));
        takeOut(table, hash, row);
        allocator.leaseRows.noteGone(row);
        RowLayout.free(allocator, row);
        return old.size() - oldAt;
    }

    /** Stores a row that has no index entries in the place of the one that the cursor found, or 0. Returns its value's hash. */
    long store(MemoryTable table, int hash, long oldRow, RowKey key, byte[] value, int offset, int length) {
        long plan = RowLayout.plan(allocator, table, key, value, offset, length, 0);
        boolean inPlace = oldRow != 0 && RowLayout.fits(plan, length, oldRow);
        long row = inPlace ? oldRow : RowLayout.allocate(allocator, table, plan);
        long oldLease = inPlace ? beginOverwrite(row) : 0;
        long valueHash = RowLayout.write(allocator, row, plan, key, value, offset, length);
        if (inPlace) {
            endOverwrite(row, oldLease);
        } else {
            replaceRow(table, hash, oldRow, row);
        }
        return valueHash;
    }

    /** Replaces only the value of a row that keeps its end. Returns the new value's hash. */
    long overwriteValue(long row, RowKey key, byte[] value, int offset, int length) {
        long oldLease = beginOverwrite(row);
        long valueHash = RowLayout.rewrite(allocator, row, key, value, offset, length);
        endOverwrite(row, oldLease);
        return valueHash;
    }

    /** Returns the row's lease. */
    private long beginOverwrite(long row) {
        Latch.beginChange(cursor.latch);
        return allocator.leaseRows.leaseOf(row);
    }

    private void endOverwrite(long row, long oldLease) {
        Latch.endChange(cursor.latch);
        allocator.leaseRows.enrol(row, oldLease);
    }

    /** Puts a new row in the place of the one that the cursor found, and frees that. Either may be 0. */
    void replaceRow(MemoryTable table, int hash, long oldRow, long row) {
        swap(table, hash, oldRow, row);
        if (oldRow != 0) {
            allocator.leaseRows.noteGone(oldRow);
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
            repoint(found, block);
            Latch.endChange(cursor.latch);
        }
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

    /** Points whatever led the cursor to a row to another block. */
    void repoint(long row, long block) {
        if (cursor.place == row) {
            Bucket.repoint(cursor.cell, block);
        } else {
            TaggedAddress.repoint(TreeNode.entryCell(cursor.place, cursor.found), block);
        }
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
            int size = Bucket.add(latch, hash, row, allocator, table.owner);
            allocator.counters.addIndexEntries(table.owner, 1);
            Latch.endChange(latch);
            if (table.hashIndex().grew(hash, size, allocator, latches)) {
                set.hasOverdueSplits = true;
            }
            return;
        }
        if (cursor.root == 0) {
            Bucket.repoint(cursor.cell, addToGroup(table, hash, place, ~cursor.found, row));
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
            allocator.counters.addIndexEntries(table.owner, -1);
        } else {
            Bucket.repoint(cell, group);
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
