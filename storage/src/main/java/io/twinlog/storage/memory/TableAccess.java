package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.MemoryTable.ABSENT;

import io.twinlog.protocol.ByteSink;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One thread's way into the tables of one store. A key or value that is passed in may lie in the array of the sink that
 * is passed with it.
 *
 * <p>A {@link Mode#LATCHING latching} access latches what it reads and writes, absent rows and scanned ranges included,
 * until {@link #releaseLatches}. Reads share latches, unless they are {@code forWrite}. It waits for another's
 * latch for a few microseconds at most, and then answers {@link #BUSY} and changes nothing. A key that it has written can be written again without that
 * answer, so a caller can always undo.
 *
 * <p>While the store's sole owner is at work, no other access may be in a call or hold a latch.
 */
public final class TableAccess implements AutoCloseable {
    /** Another access holds a latch that the operation needs. */
    public static final int BUSY = -3;
    /** A scan reached the end of its range. */
    public static final int ENDED = 1;
    /** The visitor stopped a scan. */
    public static final int STOPPED = 0;

    public enum Mode {
        /** This mode is for the only thread that is using the store. It takes no latches. */
        SOLE,
        /** This mode is for threads that read and write at the same time. A store can have 24 of them. */
        LATCHING,
        /** This mode is for threads that read while nobody writes. It takes no latches. */
        READING,
        /**
         * For threads that write at the same time while nobody reads, each only to the keys of its own {@link MemoryTable#partOf parts}.
         * It is a latching access, with {@link #forOwnKey another} that takes no latches where a part has a place to itself.
         */
        APPLYING
    }

    final HeldLatches latches;
    final KeyCursor cursor;
    final RowEditor editor;
    final IndexKeeper keeper;

    private final MemoryStore store;
    private final TableSet set;
    private final Mode mode;
    private final TableAccess unlatched;
    /** The row that the last {@link #peek} found, or 0. It may be gone by now. */
    long peekedRow;

    private final BucketPrefetcher bucketPrefetcher;
    private final TreePrefetcher treePrefetcher;
    private final EntryPrefetcher entryPrefetcher;
    /** One for each level of nesting, since a visitor may start another scan. */
    private RowScanner[] scanners = {};

    private final ByteSink scratch = new ByteSink(0);

    private int runningScans;
    private boolean closed;

    TableAccess(MemoryStore store, TableSet set, Mode mode) {
        this(
                store,
                set,
                mode,
                mode == Mode.LATCHING || mode == Mode.APPLYING ? set.addHolder() : new HeldLatches(0, 0),
                null);
    }

    /** @param borrowed the allocator of the same thread's other access, if there is one */
    private TableAccess(MemoryStore store, TableSet set, Mode mode, HeldLatches latches, @Nullable Allocator borrowed) {
        this.store = store;
        this.set = set;
        this.mode = mode;
        this.latches = latches;
        Allocator allocator = borrowed != null ? borrowed : set.allocatorOf(latches);
        int leastDepth = mode == Mode.APPLYING ? MemoryTable.PART_BITS : 0;
        LeafHints hints = new LeafHints(set);
        cursor = new KeyCursor(latches, hints);
        editor = new RowEditor(set, allocator, latches, cursor, leastDepth);
        KeyCursor entryCursor = new KeyCursor(latches, hints);
        keeper = new IndexKeeper(
                cursor, editor, entryCursor, new RowEditor(set, allocator, latches, entryCursor, leastDepth));
        treePrefetcher = new TreePrefetcher(hints);
        bucketPrefetcher = new BucketPrefetcher(treePrefetcher);
        entryPrefetcher = new EntryPrefetcher(this, treePrefetcher);
        unlatched = mode == Mode.APPLYING && borrowed == null
                ? new TableAccess(store, set, mode, new HeldLatches(0, 0), allocator)
                : this;
    }

    /**
     * The access with which to write a key of this thread's own parts. A hash segment that lies within one part is nobody
     * else's, and appliers never merge segments across parts. Ordered tables and indexes are shared.
     */
    public TableAccess forOwnKey(MemoryTable table, RowKey key) {
        HashIndex index = table.index;
        return mode == Mode.APPLYING
                        && index != null
                        && table.secondaries.length == 0
                        && index.depthOf(table.hashOf(key)) >= MemoryTable.PART_BITS
                ? unlatched
                : this;
    }

    /** Ends an applier's turn. Its parts may be another's in the next, so it drops whatever it meant to tidy in them. */
    public void leaveParts() {
        releaseLatches();
        editor.forgetMerges();
    }

    /** Appends the key's value to {@code out}, if there is one, and returns its length, {@link MemoryTable#ABSENT} or {@link #BUSY}. */
    public int get(MemoryTable table, RowKey key, boolean forWrite, @Nullable ByteSink out) {
        if (!open(table, table.hashOf(key), key, forWrite ? KeyCursor.WRITE : KeyCursor.READ)) {
            return BUSY;
        }
        long row = cursor.findRow(key.array(), key.offset(), key.length());
        int length = row == 0 ? ABSENT : readValue(row, out);
        cursor.close();
        return length;
    }

    private int readValue(long row, @Nullable ByteSink out) {
        if (InlineEntry.is(row)) {
            return out == null ? InlineEntry.VALUE.length : InlineEntry.appendValue(out);
        }
        return out == null ? RowLayout.valueLength(row, scratch) : RowLayout.appendValue(row, out);
    }

    /** Stores the row, and keeps its index entries. Appends the old value to {@code old}, and returns as {@link #get} does. */
    public int put(MemoryTable table, RowKey key, byte[] value, int offset, int length, ByteSink old) {
        return put(table, key, value, offset, length, old, List.of());
    }

    /** A put of a row that gets no entry in some of its table's indexes, whose builds have yet to reach it. */
    public int put(
            MemoryTable table,
            RowKey key,
            byte[] value,
            int offset,
            int length,
            ByteSink old,
            List<MemoryTable> leftOut) {
        checkWritable(table);
        checkSlice("key", key.array(), key.offset(), key.length(), Block.MAX_KEY_LENGTH);
        checkSlice("value", value, offset, length, Block.MAX_VALUE_LENGTH);
        table.noteValueLength(length);
        int hash = table.hashOf(key);
        if (!open(table, hash, key, KeyCursor.WRITE)) {
            return BUSY;
        }
        int oldLength = table.secondaries.length == 0
                ? editor.put(table, hash, key, value, offset, length, old)
                : keeper.write(table, hash, key, value, offset, length, old, true, leftOut);
        keepUp();
        return oldLength;
    }

    /** Deletes the row. Appends its value to {@code old}, and returns as {@link #get} does. */
    public int remove(MemoryTable table, RowKey key, ByteSink old) {
        checkWritable(table);
        int hash = table.hashOf(key);
        if (!open(table, hash, key, KeyCursor.WRITE)) {
            return BUSY;
        }
        return table.secondaries.length == 0
                ? editor.remove(table, hash, key, old)
                : keeper.write(table, hash, key, key.array(), 0, ABSENT, old, true, List.of());
    }

    /**
     * Right after a latching access's {@link #put} that gave a row a new entry in this index: true only if no other entry has the same columns, and that is latched. It costs far less than the scan that must follow if it is false.
     */
    public boolean isNewEntryAlone(MemoryTable index, int columnBytes) {
        // The sole owner's put may have moved the leaf since, by compacting.
        return mode == Mode.LATCHING && keeper.isNewEntryAlone(index, columnBytes);
    }

    /**
     * Gives a row a new block, with the entries that it has in its table's present indexes. It gains none but the one that
     * is asked for, since nothing has checked the room for the others. Returns as {@link #get} does.
     *
     * @param wanted an index in which an older row may lack its entry
     */
    public int renewEntries(MemoryTable table, RowKey key, @Nullable MemoryTable wanted) {
        checkWritable(table);
        ByteSink value = new ByteSink();
        int length = get(table, key, true, value);
        if (length < 0) {
            return length;
        }
        List<MemoryTable> leftOut = lackedEntries(table, key, value.array(), 0, length);
        int hash = table.hashOf(key);
        if (leftOut == null || !open(table, hash, key, KeyCursor.WRITE)) {
            return BUSY;
        }
        leftOut.remove(wanted);
        int outcome = keeper.write(table, hash, key, value.array(), 0, length, value, false, leftOut);
        keepUp();
        return outcome;
    }

    /** The indexes that lack an entry which this row calls for. Null if it meets another access's latch. */
    public @Nullable List<MemoryTable> lackedEntries(
            MemoryTable table, RowKey key, byte[] value, int offset, int length) {
        SecondaryIndex[] indexes = table.secondaries;
        EntryKeys entries = new EntryKeys();
        entries.derive(indexes, key, value, offset, length);
        List<MemoryTable> lacked = new ArrayList<>();
        for (int i = 0; i < indexes.length; i++) {
            int found = entries.has(i) ? get(indexes[i].entries(), entries.get(i), true, new ByteSink(1)) : 0;
            if (found == BUSY) {
                return null;
            } else if (found == ABSENT) {
                lacked.add(indexes[i].entries());
            }
        }
        return lacked;
    }

    private void keepUp() {
        if (mode == Mode.SOLE && runningScans == 0) {
            store.compactor.keepUp(1);
        }
    }

    /** Frees the {@link LeaseRowIndex} of a lease that has no rows. Only the sole owner does so at once, and others' numbers must never be used again. */
    public void forgetLease(long lease) {
        if (mode == Mode.SOLE) {
            set.forgetLease(lease);
        } else {
            set.leasesToForget.add(lease);
        }
    }

    /**
     * Visits rows as {@link MemoryTable#scan} does. Returns {@link #ENDED}, {@link #STOPPED} or {@link #BUSY}, which
     * may come after some rows were visited.
     */
    public int scan(
            MemoryTable table,
            byte[] from,
            byte @Nullable [] to,
            byte @Nullable [] after,
            boolean forWrite,
            RowVisitor visitor) {
        RowScanner scanner = beginScan(table);
        try {
            return scanner.scan(table, from, to, after, forWrite, visitor);
        } finally {
            runningScans--;
        }
    }

    /** Reads the same rows from the highest down. In a hashed table, both bounds have the same first column. */
    public int scanDescending(MemoryTable table, byte[] from, byte[] to, RowVisitor visitor) {
        RowScanner scanner = beginScan(table);
        try {
            return scanner.scanDescending(table, from, to, visitor);
        } finally {
            runningScans--;
        }
    }

    int scanHashes(MemoryTable table, int firstHash, int endHash, byte @Nullable [] after, RowVisitor visitor) {
        RowScanner scanner = beginScan(table);
        try {
            return scanner.scanHashes(table, firstHash, endHash, after, false, visitor);
        } finally {
            runningScans--;
        }
    }

    private RowScanner beginScan(MemoryTable table) {
        checkReadable(table);
        if (runningScans == scanners.length) {
            scanners = Arrays.copyOf(scanners, runningScans + 1);
            scanners[runningScans] = new RowScanner(cursor);
        }
        return scanners[runningScans++];
    }

    /**
     * Returns {@link MemoryTable#ABSENT} if surely no row starts with these columns, and otherwise 1 or {@link #BUSY}.
     * It costs less than a scan.
     */
    public int probeGroup(MemoryTable table, RowKey firstColumns, boolean forWrite) {
        int use = KeyCursor.RANGE | (forWrite ? KeyCursor.WRITE : KeyCursor.READ);
        if (!open(table, table.hashOf(firstColumns), firstColumns, use)) {
            return BUSY;
        }
        long place = cursor.place;
        if (table.index != null) {
            return place == 0 ? ABSENT : 1;
        }
        byte[] key = firstColumns.array();
        int next = TreeNode.countBelow(cursor.searchLeaf(key, firstColumns.offset(), firstColumns.length()));
        int highestTag = TreeNode.highestTag(place, key, firstColumns.offset(), firstColumns.length());
        return next < TreeNode.count(place) && TreeNode.tag(place, next) > highestTag ? ABSENT : 1;
    }

    /**
     * A guess at the key's value, which takes no latch. It is a whole value that the row has had, perhaps one that will
     * be undone, or {@link MemoryTable#ABSENT}. A row that is changing, or is over 16 KiB, counts as absent.
     */
    public int peek(MemoryTable table, RowKey key, ByteSink out) {
        open(table, table.hashOf(key), key, KeyCursor.PEEK);
        long row = cursor.findRow(key.array(), key.offset(), key.length());
        peekedRow = row;
        int start = out.size();
        int length = row == 0 ? ABSENT : RowLayout.appendGuessedValue(row, out);
        if (!cursor.isUnchanged()) {
            out.truncate(start);
            return ABSENT;
        }
        return length;
    }

    /** Notes a key, or its first columns, for the next {@link #prefetch}. */
    public void willNeed(MemoryTable table, RowKey key) {
        willNeed(table, key, true);
    }

    /** @param withValue false if only the row's existence will be asked for */
    public void willNeed(MemoryTable table, RowKey key, boolean withValue) {
        checkReadable(table);
        HashIndex index = table.index;
        if (index == null) {
            treePrefetcher.add(table, key, 0);
        } else {
            bucketPrefetcher.add(table, index, table.hashOf(key), key, withValue);
        }
    }

    /**
     * The same for a row that will be written, so that the index entries which it has now, and those of the new value, are fetched too.
     *
     * @param length {@link MemoryTable#ABSENT} for a delete, or if the new value is not known
     */
    public void willWrite(MemoryTable table, RowKey key, byte[] value, int offset, int length) {
        willNeed(table, key);
        if (table.secondaries.length > 0 && !(length == ABSENT && keeper.isGoingInOrder(table))) {
            entryPrefetcher.add(table, key, value, offset, length);
        }
    }

    /**
     * Brings the rows of the noted keys into the processor's cache, together, and takes no latches. With 32 or more
     * keys, that takes a fraction of the time of missing them one by one.
     */
    public void prefetch() {
        bucketPrefetcher.run();
        treePrefetcher.run();
        if (!entryPrefetcher.isEmpty()) {
            entryPrefetcher.noteEntries();
            treePrefetcher.run();
        }
    }

    /** Forgets what was noted for the next {@link #prefetch}. */
    public void forgetNeeds() {
        bucketPrefetcher.clear();
        treePrefetcher.clear();
        entryPrefetcher.clear();
    }

    /** How often it has met another's latch, even if that went in time. */
    public long latchesMet() {
        return latches.met;
    }

    public void releaseLatches() {
        if (latches.mine != 0 && !closed && !set.isClosed()) {
            latches.releaseAll();
            editor.retryMerges();
            keeper.retryMerges();
            set.reportBytes(editor.allocator.counters, false);
        }
    }

    /** Releases the latches, and gives the access's free blocks back to the store. It counts as a call like any other. */
    @Override
    public void close() {
        if (latches.mine != 0 && !closed && !set.isClosed()) {
            // Nothing more is tidied here, because other threads may already be reading without latches.
            latches.releaseAll();
            editor.allocator.giveBackAll();
            set.reportBytes(editor.allocator.counters, true);
            set.removeHolder(latches);
        }
        closed = mode != Mode.SOLE;
    }

    boolean isScanning() {
        return runningScans > 0;
    }

    void checkWritable(MemoryTable table) {
        if (mode == Mode.READING) {
            throw new IllegalStateException("a reading access cannot change a memory table");
        }
        for (int i = 0; i < runningScans; i++) {
            if (scanners[i].owner == table.owner) {
                throw new IllegalStateException("a memory table cannot change while it is being scanned");
            }
        }
    }

    private boolean open(MemoryTable table, int hash, RowKey key, int use) {
        checkReadable(table);
        return cursor.open(table, hash, key.array(), key.offset(), key.length(), use);
    }

    private void checkReadable(MemoryTable table) {
        if (table.retired) {
            throw new IllegalStateException("the memory table was dropped, or its store closed");
        }
        if (closed || table.set != set) {
            throw new IllegalStateException("the access is closed, or belongs to another store than the table");
        }
    }

    private static void checkSlice(String what, byte[] bytes, int offset, int length, int limit) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        if (length > limit) {
            throw new IllegalArgumentException("a " + what + " of " + length + " bytes is over the limit of " + limit);
        }
    }
}
