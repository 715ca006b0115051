package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;

/**
 * A map of opaque keys, compared as unsigned bytes, to opaque values. Threads use it through a {@link TableAccess}. The
 * methods here that read and write rows are shorthands for the access of the store's sole owner.
 *
 * <p>An ordered table is one sorted set of rows. A hashed table has one for each hash of a first key column, and most
 * are a single row. Its order is by hash and then by key.
 */
public final class MemoryTable {
    public static final int ABSENT = -1;
    /** Keys fall into parts by so many bits of their hashes: see {@link TableAccess.Mode#APPLYING}. */
    public static final int PART_BITS = 4;

    /** A line that was loaded in vain costs far less than one that is missed. */
    private static final int SLACK_BYTES = 8;

    final TableSet set;
    /** The number that the table's blocks carry. */
    final int owner;
    /** Null in an ordered table. */
    final @Nullable HashIndex index;
    /** Then it has no groups, and no row of it lies in a tree. */
    final boolean hashesWholeKeys;

    /** The root of an ordered table's tree. Only compaction moves it. */
    long root;
    /** The table was dropped or its store closed, so its memory is no longer its own. */
    boolean retired;

    /** The table that this one is an index of, if any. */
    @Nullable
    MemoryTable indexed;

    /** Only the sole owner replaces it. */
    SecondaryIndex[] secondaries = {};

    /** Only the sole owner sets it. */
    boolean packsValues;

    /** A little more than a row's block usually takes. It only says how much to load ahead, so any thread may write it. */
    int usualRowBytes = 2 * SizeClass.LINE_BYTES;

    private final AtomicInteger longestValue = new AtomicInteger();
    private final TableAccess sole;
    private final KeyedHash hasher;
    private final @Nullable GroupLength groupLength;

    /** @param groupLength null for an ordered table */
    MemoryTable(MemoryStore store, TableSet set, int owner, @Nullable GroupLength groupLength) {
        this.set = set;
        this.owner = owner;
        this.sole = store.access();
        this.hasher = store.hasher();
        this.groupLength = groupLength;
        this.hashesWholeKeys = GroupLength.WHOLE_KEY.equals(groupLength);
        this.index = groupLength == null ? null : new HashIndex(set, owner, hashesWholeKeys ? hasher : null);
        if (groupLength == null) {
            long leaf = NodeEdits.create(set.ownersAllocator, owner, SizeClass.LEAF, 0);
            root = TreeBalancer.plant(leaf, set.ownersAllocator);
            Latch.endChange(TreeNode.latch(leaf));
        }
    }

    /**
     * Has the rows that are put from now on take less room, if their values are a varint and then {@code Values}. That saves one byte
     * for a column and up to eight for an int64, and slows each use of a row. For the sole owner.
     */
    public void packValues() {
        packsValues = true;
    }

    public boolean isHashed() {
        return index != null;
    }

    public boolean isIndex() {
        return indexed != null;
    }

    /** Any thread may ask. It is exact while nobody writes. */
    public long rowCount() {
        return retired ? 0 : set.total(owner, TableCounters.ROWS);
    }

    /** What the blocks of such a row add to {@link #usedBytes}. */
    public static long blockBytes(int keyLength, int valueLength) {
        return RowLayout.blockBytes(keyLength, valueLength);
    }

    /** Any thread may ask. It is exact while nobody writes. */
    public long usedBytes() {
        return retired ? 0 : set.total(owner, TableCounters.BYTES);
    }

    void measureRows() {
        long mean = usedBytes() / Math.max(1, rowCount()) + SLACK_BYTES;
        int usual = Math.clamp(mean, SizeClass.MIN_BYTES, SizeClass.MAX_BYTES) & -Long.BYTES;
        // Every thread reads this object all the time, so it is written only for news.
        if (usual != usualRowBytes) {
            usualRowBytes = usual;
        }
    }

    /** The wrapping sum of the {@link RowHash} of every row. It is exact while nobody writes. */
    public long checksum() {
        return retired ? 0 : set.total(owner, TableCounters.CHECKSUM);
    }

    /** The key with its hash. From any thread. */
    public RowKey hashed(byte[] key, int keyOffset, int keyLength) {
        return new RowKey(key, keyOffset, keyLength, hash(key, keyOffset, keyLength));
    }

    /** What a {@link RowKey} may carry for this table. From any thread. */
    public int hash(byte[] key, int offset, int length) {
        return groupLength == null
                ? 0
                : hasher.tag(key, offset, hashesWholeKeys ? length : groupLength.of(key, offset, length));
    }

    /** Says that a copy will bring about so many rows, for which the index then grows ahead of them. From any thread. */
    public void expect(long rows) {
        // How many groups they form is not known.
        if (hashesWholeKeys) {
            hashIndex().sizing.expect(rows);
        }
    }

    /** The part of a key with this {@link #hash}. From any thread. */
    public int partOf(int hash, byte[] key, int offset, int length) {
        return (index == null ? hasher.tag(key, offset, length) : hash) >>> (KeyedHash.TAG_BITS - PART_BITS);
    }

    /** Notes a value that is or will be put, and returns the length of the longest so far. From any thread. */
    public int noteValueLength(int length) {
        int longest = longestValue.get();
        return length <= longest ? longest : longestValue.accumulateAndGet(length, Math::max);
    }

    /** Appends the key's value to {@code out} and returns its length, or returns {@link #ABSENT}. */
    public int get(RowKey key, ByteSink out) {
        return sole.get(this, key, false, out);
    }

    public int get(byte[] key, int keyOffset, int keyLength, ByteSink out) {
        return get(new RowKey(key, keyOffset, keyLength), out);
    }

    /** Stores the row. Appends the old value to {@code old} and returns its length, or returns {@link #ABSENT}. */
    public int put(RowKey key, byte[] value, int valueOffset, int valueLength, ByteSink old) {
        return sole.put(this, key, value, valueOffset, valueLength, old);
    }

    public int put(
            byte[] key, int keyOffset, int keyLength, byte[] value, int valueOffset, int valueLength, ByteSink old) {
        return put(new RowKey(key, keyOffset, keyLength), value, valueOffset, valueLength, old);
    }

    /** Deletes the row. Appends its value to {@code old} and returns its length, or returns {@link #ABSENT}. */
    public int remove(RowKey key, ByteSink old) {
        return sole.remove(this, key, old);
    }

    public int remove(byte[] key, int keyOffset, int keyLength, ByteSink old) {
        return remove(new RowKey(key, keyOffset, keyLength), old);
    }

    /**
     * Visits the rows with {@code from <= key < to} that follow {@code after} in the table's order.
     *
     * <p>An ordered table scans any range, in key order. A hashed table scans either a range within
     * the group that {@code from} names, in key order, or (empty {@code from}, null {@code to}) all its
     * rows, in an order that depends only on the store's seed and the keys. So {@code after} resumes a
     * scan whatever has changed since, even on another node, and need not be a key that exists.
     *
     * @param to null for no upper bound
     * @param after null to begin at the start of the range
     * @return true if the scan reached the end of the range, false if the visitor stopped it
     */
    public boolean scan(byte[] from, byte @Nullable [] to, byte @Nullable [] after, RowVisitor visitor) {
        return sole.scan(this, from, to, after, false, visitor) == TableAccess.ENDED;
    }

    /**
     * Notes a key for the store's next {@link MemoryStore#prefetch}.
     *
     * @param key a whole key, or its first columns
     */
    public void willNeed(RowKey key) {
        sole.willNeed(this, key);
    }

    public void willNeed(byte[] key, int keyOffset, int keyLength) {
        willNeed(new RowKey(key, keyOffset, keyLength));
    }

    boolean scanHashes(int firstHash, int endHash, byte @Nullable [] after, RowVisitor visitor) {
        return sole.scanHashes(this, firstHash, endHash, after, visitor) == TableAccess.ENDED;
    }

    /** A scan of a whole hashed table goes by this, and then by the key. */
    public int hashOf(RowKey key) {
        return key.hash() == RowKey.UNHASHED ? hash(key.array(), key.offset(), key.length()) : key.hash();
    }

    HashIndex hashIndex() {
        return Objects.requireNonNull(index);
    }
}
