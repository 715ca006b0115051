package io.twinlog.core.memory;

import io.twinlog.core.offheap.Memory;
import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** What both kinds of table do alike. Each keeps its rows in sorted sets, and picks a key's set by a hash. */
abstract sealed class AbstractTable implements MemoryTable permits OrderedTable, HashedTable {
    final int owner;

    private final TableSet set;
    private final Rows rows;
    private final RowTrees trees;
    private byte[] movedKey = new byte[0];
    private long rowCount;
    private long checksum;
    private int runningScans;
    private boolean retired;

    AbstractTable(TableSet set, int owner) {
        this.set = set;
        this.owner = owner;
        this.rows = new Rows(set.heap, owner);
        this.trees = new RowTrees(set.heap, owner);
    }

    abstract int hash(byte[] key, int offset, int length);

    /** The root of the hash's set. */
    abstract long root(int hash);

    /** Changes the root that {@link #root} gave last. */
    abstract void changeRoot(int hash, long oldRoot, long newRoot);

    abstract boolean scanAll(byte @Nullable [] after, RowScanner scanner, RowVisitor visitor);

    @Override
    public final int get(RowKey key, ByteSink out) {
        checkReadable();
        long row = trees.find(root(hashOf(key)), key.array(), key.offset(), key.length());
        return row == 0 ? ABSENT : appendValue(row, out);
    }

    @Override
    public final int put(RowKey key, byte[] value, int valueOffset, int valueLength, ByteSink old) {
        checkWritable();
        checkSlice("key", key.array(), key.offset(), key.length(), Block.MAX_KEY_LENGTH);
        checkSlice("value", value, valueOffset, valueLength, Block.MAX_VALUE_LENGTH);
        int hash = hashOf(key);
        long root = root(hash);
        long oldRow = trees.find(root, key.array(), key.offset(), key.length());
        int oldLength = oldRow == 0 ? ABSENT : appendValue(oldRow, old);
        long keyHash = RowHash.ofKey(key.array(), key.offset(), key.length());
        checksum += RowHash.of(keyHash, value, valueOffset, valueLength) - hashOfOld(keyHash, old, oldLength);
        if (oldRow != 0 && Rows.overwrite(oldRow, value, valueOffset, valueLength)) {
            return oldLength;
        }
        long row = rows.create(key.array(), key.offset(), key.length(), value, valueOffset, valueLength);
        if (oldRow == 0) {
            changeRoot(hash, root, trees.insert(root, row));
            rowCount++;
        } else {
            changeRoot(hash, root, trees.replace(root, row));
            rows.free(oldRow);
        }
        if (set.mayCompact()) {
            set.compactor.keepUp();
        }
        return oldLength;
    }

    @Override
    public final int remove(RowKey key, ByteSink old) {
        checkWritable();
        int hash = hashOf(key);
        long root = root(hash);
        long row = trees.find(root, key.array(), key.offset(), key.length());
        if (row == 0) {
            return ABSENT;
        }
        int length = appendValue(row, old);
        checksum -= hashOfOld(RowHash.ofKey(key.array(), key.offset(), key.length()), old, length);
        changeRoot(hash, root, trees.remove(root));
        rows.free(row);
        rowCount--;
        return length;
    }

    @Override
    public final boolean scan(byte[] from, byte @Nullable [] to, byte @Nullable [] after, RowVisitor visitor) {
        checkReadable();
        RowScanner scanner = set.beginScan();
        scanner.begin();
        runningScans++;
        try {
            if (from.length == 0 && to == null) {
                return scanAll(after, scanner, visitor);
            }
            boolean resumes = after != null && Arrays.compareUnsigned(after, from) >= 0;
            return scanner.scanTree(root(hash(from, 0, from.length)), resumes ? after : from, resumes, to, visitor);
        } finally {
            runningScans--;
            set.endScan();
        }
    }

    @Override
    public final long rowCount() {
        return rowCount;
    }

    @Override
    public final long checksum() {
        return checksum;
    }

    /** The hash of the row whose value was just appended to the sink, or zero if there was none. */
    private static long hashOfOld(long keyHash, ByteSink old, int length) {
        return length == ABSENT ? 0 : RowHash.of(keyHash, old.array(), old.size() - length, length);
    }

    @Override
    public final void willNeed(RowKey key) {
        checkReadable();
        set.prefetcher.add(this, hashOf(key), key);
    }

    @Override
    public final boolean mayHaveGroup(RowKey key) {
        checkReadable();
        return root(hashOf(key)) != 0;
    }

    @Override
    public final RowKey hashed(byte[] key, int keyOffset, int keyLength) {
        return new RowKey(key, keyOffset, keyLength, hash(key, keyOffset, keyLength));
    }

    private int hashOf(RowKey key) {
        return key.hash() == RowKey.UNHASHED ? hash(key.array(), key.offset(), key.length()) : key.hash();
    }

    /** Makes whatever points to one of this table's blocks point to its copy. */
    void repoint(long block, long copy) {
        int kind = Block.kind(block);
        if (kind == Block.PIECE) {
            Rows.pieceMoved(copy);
            return;
        }
        long keyBlock = RowTrees.keyLeadingTo(block);
        int length = Block.keyLength(keyBlock);
        if (movedKey.length < length) {
            movedKey = new byte[2 * length];
        }
        Memory.read(Block.keyAddress(keyBlock), movedKey, 0, length);
        int hash = hash(movedKey, 0, length);
        long root = root(hash);
        trees.find(root, movedKey, 0, length);
        changeRoot(hash, root, trees.repoint(root, block, copy));
        if (kind == Block.ROW) {
            Rows.rowMoved(copy);
        }
    }

    /** Refuses all further use, which would read memory that is no longer the table's. */
    final void retire() {
        checkWritable();
        set.prefetcher.forget();
        retired = true;
    }

    private void checkReadable() {
        if (retired) {
            throw new IllegalStateException("the memory table was dropped, or its store closed");
        }
    }

    private void checkWritable() {
        checkReadable();
        if (runningScans > 0) {
            throw new IllegalStateException("a memory table cannot change while it is being scanned");
        }
    }

    private static void checkSlice(String what, byte[] bytes, int offset, int length, int limit) {
        Objects.checkFromIndexSize(offset, length, bytes.length);
        if (length > limit) {
            throw new IllegalArgumentException("a " + what + " of " + length + " bytes is over the limit of " + limit);
        }
    }

    private static int appendValue(long row, ByteSink out) {
        int length = Block.valueLength(row);
        int at = out.reserve(length);
        Rows.readValue(row, out.array(), at);
        return length;
    }
}
