package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.MemoryTable.ABSENT;

import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * Writes a row of an indexed table together with its entries, for one access. An entry is an {@link InlineEntry} in the
 * row's block, or a row of the index if its columns are long. So a row that gets a new block takes all its entries along,
 * and one that is overwritten in place touches no index.
 *
 * <p>The row's place stays open while the entries are changed through a second cursor. That cannot deadlock: a thread that
 * has a leaf of an index open never opens anything else.
 */
final class IndexKeeper {
    private final KeyCursor rowCursor;
    private final RowEditor rowEditor;
    private final KeyCursor cursor;
    private final RowEditor editor;
    private final Allocator allocator;
    private final EntryKeys before = new EntryKeys();
    private final EntryKeys after = new EntryKeys();

    // A write has two steps for each index: the old entry goes, and the new one comes. These are by step.
    private long[] incoming = {};
    private long[] outgoing = {};

    // For each index, the leaf in which the last write put a new entry. It is 0 if that is not known, or if the leaf is
    // not latched whole.
    private long[] leaves = {};
    private int[] positions = {};

    // By index, where the last entry was taken out. Rows that expire go in an index's order, so the next is in the same
    // place.
    private long[] emptiedLeaves = {};
    private int[] emptiedPositions = {};
    private long emptiedInGeneration;
    private @Nullable MemoryTable goingInOrder;

    IndexKeeper(KeyCursor rowCursor, RowEditor rowEditor, KeyCursor cursor, RowEditor editor) {
        this.rowCursor = rowCursor;
        this.rowEditor = rowEditor;
        this.cursor = cursor;
        this.editor = editor;
        this.allocator = editor.allocator;
    }

    /**
     * Puts or deletes the row whose place is open. Returns as {@link TableAccess#put} does.
     *
     * @param length {@link MemoryTable#ABSENT} to delete
     * @param mayStay false if the row must get its entries even though its columns stay the same
     * @param leftOut the indexes in which it is to have no entry
     */
    int write(
            MemoryTable table,
            int hash,
            RowKey key,
            byte[] value,
            int offset,
            int length,
            ByteSink old,
            boolean mayStay,
            List<MemoryTable> leftOut) {
        long oldRow = rowCursor.findRow(key.array(), key.offset(), key.length());
        if (oldRow == 0 && length == ABSENT) {
            rowCursor.close();
            return ABSENT;
        }
        int oldAt = old.size();
        long keyHash = RowHash.ofKey(key.array(), key.offset(), key.length());
        long removed = oldRow == 0 ? 0 : RowHash.of(keyHash, RowLayout.appendAndHashValue(oldRow, old));
        int oldLength = oldRow == 0 ? ABSENT : old.size() - oldAt;
        long added = 0;
        SecondaryIndex[] indexes = table.secondaries;
        boolean fits =
                mayStay && oldRow != 0 && length != ABSENT && RowLayout.keepsItsEnd(key.length(), oldLength, length);
        boolean stays = fits && leftOut.isEmpty() && before.wouldStay(indexes, key, old, oldAt, value, offset, length);
        if (!stays) {
            before.derive(indexes, key, old.array(), oldAt, oldLength);
            after.derive(indexes, leftOut, key, value, offset, length);
            stays = fits && before.isSame(after, indexes);
        }
        if (stays) {
            added = RowHash.of(
                    keyHash,
                    RowLayout.mayHoldEntries(oldRow)
                            ? rowEditor.overwriteValue(oldRow, key, value, offset, length)
                            : rowEditor.store(table, hash, oldRow, key, value, offset, length));
        } else {
            long row = 0;
            if (length != ABSENT) {
                long plan = RowLayout.plan(allocator, table, key, value, offset, length, inlineBytes(indexes, key));
                row = RowLayout.allocate(allocator, table, plan);
                added = RowHash.of(keyHash, RowLayout.write(allocator, row, plan, key, value, offset, length));
            }
            makeEntries(indexes, key, row);
            boolean swapped = swapEntries(indexes, oldRow);
            freeOwnBlocks(swapped ? outgoing : incoming, indexes);
            if (!swapped) {
                if (row != 0) {
                    RowLayout.free(allocator, row);
                }
                rowCursor.close();
                old.truncate(oldAt);
                return TableAccess.BUSY;
            }
            rowEditor.replaceRow(table, hash, oldRow, row);
        }
        allocator.counters.addRows(table.owner, (length == ABSENT ? 0 : 1) - Long.signum(oldRow), added - removed);
        return oldLength;
    }

    /** Points the indexes to the entries in a copy of a row's block. For the sole owner. */
    void rowMoved(MemoryTable table, RowKey key, long row, long copy) {
        ByteSink value = new ByteSink();
        int length = RowLayout.appendValue(row, value);
        before.derive(table.secondaries, key, value.array(), 0, length);
        for (int i = 0; i < table.secondaries.length; i++) {
            long entry = before.has(i) ? find(table.secondaries[i].entries(), before.get(i)) : 0;
            if (entry > 0 && InlineEntry.is(entry)) {
                editor.swap(table.secondaries[i].entries(), 0, entry, entry - row + copy);
            }
        }
    }

    boolean isNewEntryAlone(MemoryTable entries, int columnBytes) {
        SecondaryIndex[] indexes = Objects.requireNonNull(entries.indexed).secondaries;
        for (int i = 0; i < indexes.length; i++) {
            if (indexes[i].entries().equals(entries)) {
                return leaves[i] != 0 && TreeNode.standsAlone(leaves[i], positions[i], columnBytes);
            }
        }
        return false;
    }

    /** Whether the table's last row went in the order of its only index. The next rows' entries then need no prefetching. */
    boolean isGoingInOrder(MemoryTable table) {
        return table.equals(goingInOrder) && table.secondaries.length == 1;
    }

    void retryMerges() {
        editor.retryMerges();
    }

    private int inlineBytes(SecondaryIndex[] indexes, RowKey key) {
        int bytes = 0;
        for (int i = 0; i < indexes.length; i++) {
            if (isInline(i, key)) {
                bytes = Block.aligned(bytes) + InlineEntry.bytes(after.get(i).length() - key.length());
            }
        }
        return bytes;
    }

    private boolean isInline(int index, RowKey key) {
        return after.has(index)
                && index < InlineEntry.MOST_IN_ROW
                && InlineEntry.canHold(after.get(index).length() - key.length());
    }

    private void makeEntries(SecondaryIndex[] indexes, RowKey key, long row) {
        if (incoming.length < 2 * indexes.length) {
            incoming = new long[2 * indexes.length];
            outgoing = new long[2 * indexes.length];
            leaves = new long[indexes.length];
            positions = new int[indexes.length];
            emptiedLeaves = new long[indexes.length];
            emptiedPositions = new int[indexes.length];
        }
        long next = row == 0 ? 0 : RowLayout.end(row);
        for (int i = 0; i < indexes.length; i++) {
            long entry = 0;
            if (isInline(i, key)) {
                RowKey entryKey = after.get(i);
                int columnBytes = entryKey.length() - key.length();
                entry = next;
                next += Block.aligned(InlineEntry.bytes(columnBytes));
                InlineEntry.write(entry, row, entryKey.array(), entryKey.offset(), columnBytes);
            } else if (after.has(i)) {
                byte[] value = InlineEntry.VALUE;
                long plan = RowLayout.plan(allocator, indexes[i].entries(), after.get(i), value, 0, value.length, 0);
                entry = RowLayout.allocate(allocator, indexes[i].entries(), plan);
                var _ = RowLayout.write(allocator, entry, plan, after.get(i), value, 0, value.length);
            }
            incoming[2 * i + 1] = entry;
        }
    }

    /** Returns false, with every index as it was, if it meets another access's latch. */
    private boolean swapEntries(SecondaryIndex[] indexes, long oldRow) {
        for (int step = 0; step < 2 * indexes.length; step++) {
            outgoing[step] = swap(indexes, step, incoming[step], step % 2 == 0 ? oldRow : 0);
            if (outgoing[step] == TableAccess.BUSY) {
                // Undo the earlier steps. That cannot fail, because this access holds their latches.
                for (int done = step - 1; done >= 0; done--) {
                    swap(indexes, done, outgoing[done], 0);
                }
                return false;
            }
        }
        return true;
    }

    /**
     * Returns the entry that the step's key had, 0 or {@link TableAccess#BUSY}.
     *
     * @param leaving the row whose entry goes in this step, or 0
     */
    private long swap(SecondaryIndex[] indexes, int step, long entry, long leaving) {
        int index = step / 2;
        EntryKeys keys = step % 2 == 0 ? before : after;
        if (!keys.has(index) || (step % 2 == 0 && before.isSameAt(index, after))) {
            return 0;
        }
        MemoryTable entries = indexes[index].entries();
        long found = leaving == 0 ? find(entries, keys.get(index)) : findLeaving(entries, index, leaving);
        if (found != TableAccess.BUSY) {
            boolean staysPut =
                    found == 0 && entry != 0 && !cursor.byKey && TreeNode.count(cursor.place) < TreeNode.CAPACITY;
            leaves[index] = staysPut ? cursor.place : 0;
            positions[index] = ~cursor.found;
            editor.swap(entries, 0, found, entry);
            allocator.counters.addRows(entries.owner, Long.signum(entry) - Long.signum(found), 0);
        }
        return found;
    }

    private long findLeaving(MemoryTable entries, int index, long row) {
        if (emptiedInGeneration != entries.set.generation) {
            emptiedInGeneration = entries.set.generation;
            Arrays.fill(emptiedLeaves, 0);
        }
        RowKey key = before.get(index);
        long leaf = emptiedLeaves[index];
        long found = leaf == 0 ? 0 : cursor.openGuessed(entries, leaf, emptiedPositions[index], row, key);
        goingInOrder = found == 0 ? null : entries.indexed;
        if (found == 0) {
            found = find(entries, key);
            emptiedLeaves[index] = found > 0 ? cursor.place : 0;
            emptiedPositions[index] = cursor.found;
        }
        return found;
    }

    private long find(MemoryTable entries, RowKey key) {
        return cursor.open(entries, 0, key.array(), key.offset(), key.length(), KeyCursor.WRITE)
                ? cursor.findRow(key.array(), key.offset(), key.length())
                : TableAccess.BUSY;
    }

    private void freeOwnBlocks(long[] entries, SecondaryIndex[] indexes) {
        for (int step = 0; step < 2 * indexes.length; step++) {
            if (entries[step] != 0 && !InlineEntry.is(entries[step])) {
                RowLayout.free(allocator, entries[step]);
            }
        }
    }
}
