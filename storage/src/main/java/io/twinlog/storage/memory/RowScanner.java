package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.TableAccess.BUSY;
import static io.twinlog.storage.memory.TableAccess.ENDED;
import static io.twinlog.storage.memory.TableAccess.STOPPED;

import io.twinlog.protocol.ByteSink;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * Hands rows to a visitor, latching each bucket and leaf as it comes to it. Rows are loaded a window at a time, so that
 * their cache misses overlap. The visitor may use the same cursor, so nothing is kept there while it runs.
 */
final class RowScanner {
    private static final int FIRST_ROW_BYTES = 256;
    private static final int KEPT_ROW_BYTES = 64 << 10;

    private static final byte[] LOWEST = {};
    /** Most scans stop after a few rows, so the window starts small. */
    private static final int FIRST_WINDOW = 8;

    private static final int LARGEST_WINDOW = 128;

    /** The number of the table that is being scanned. */
    int owner;

    private final KeyCursor cursor;
    private final CacheWarmer warmer = new CacheWarmer();
    private final long[] ahead = new long[4 * LARGEST_WINDOW];
    private ByteSink fence = new ByteSink();
    private ByteSink nextFence = new ByteSink();
    private long[] sorted = new long[2 * Bucket.CELLS];
    private final ByteSink row = new ByteSink(FIRST_ROW_BYTES);
    private byte @Nullable [] padded;
    private int window;
    private int use;

    RowScanner(KeyCursor cursor) {
        this.cursor = cursor;
    }

    int scan(
            MemoryTable table,
            byte[] from,
            byte @Nullable [] to,
            byte @Nullable [] after,
            boolean forWrite,
            RowVisitor visitor) {
        begin(table, forWrite);
        if (table.index != null && from.length == 0 && to == null) {
            return scanHashes(table, 0, HashIndex.HASH_LIMIT, after, forWrite, visitor);
        }
        int hash = table.hash(from, 0, from.length);
        return after != null && Arrays.compareUnsigned(after, from) >= 0
                ? scanRange(table, hash, after, true, to, visitor)
                : scanRange(table, hash, from, false, to, visitor);
    }

    /** Visits the rows of one hash from a key on, and below {@code to}. */
    private int scanRange(
            MemoryTable table, int hash, byte[] from, boolean fromExcluded, byte @Nullable [] to, RowVisitor visitor) {
        if (table.hashesWholeKeys) {
            return scanKeysOfHash(table, hash, from, fromExcluded, to, false, visitor);
        }
        byte[] start = from;
        int length = from.length;
        boolean excluded = fromExcluded;
        while (true) {
            if (!cursor.open(table, hash, start, 0, length, use)) {
                return BUSY;
            }
            long root = cursor.root;
            long place = cursor.place;
            if (place == 0) {
                return ENDED;
            }
            if (Block.kind(place) == Block.ROW) {
                boolean below = KeyOrder.compare(start, 0, length, place) >= (excluded ? 0 : 1);
                boolean above = to != null && KeyOrder.compare(to, 0, to.length, place) <= 0;
                return below || above || visit(place, visitor) ? ENDED : STOPPED;
            }
            int shared = to == null ? 0 : KeyOrder.commonLength(start, length, to);
            if (to != null && !isBelow(start, length, to, shared)) {
                return ENDED;
            }
            int found = cursor.searchLeaf(start, 0, length);
            int count = TreeNode.count(place);
            // A bound that lacks the leaf's fenced bytes lies beyond the leaf.
            int end = to == null || shared < TreeNode.fencedLength(place)
                    ? count
                    : TreeNode.countBelow(TreeNode.search(place, to, 0, to.length));
            if (!visitRows(place, excluded ? TreeNode.countUpTo(found) : TreeNode.countBelow(found), end, visitor)) {
                return STOPPED;
            }
            if (root == 0 || end < count || !KeyCursor.copyHighFence(root, start, length, nextFence)) {
                return ENDED;
            }
            ByteSink reached = nextFence;
            nextFence = fence;
            fence = reached;
            start = reached.array();
            length = reached.size();
            excluded = false;
            if (to != null && !isBelow(start, length, to, KeyOrder.commonLength(start, length, to))) {
                return ENDED;
            }
        }
    }

    /** Visits the rows of one hash below {@code to}, down to {@code from}. */
    int scanDescending(MemoryTable table, byte[] from, byte[] to, RowVisitor visitor) {
        owner = table.owner;
        int hash = table.hash(from, 0, from.length);
        if (table.hashesWholeKeys) {
            begin(table, false);
            return scanKeysOfHash(table, hash, from, false, to, true, visitor);
        }
        byte[] key = to;
        for (boolean first = true; ; first = false) {
            if (!cursor.open(table, hash, key, 0, key.length, KeyCursor.RANGE | KeyCursor.READ)) {
                return BUSY;
            }
            long root = cursor.root;
            long place = cursor.place;
            if (place == 0) {
                return ENDED;
            } else if (Block.kind(place) == Block.ROW) {
                boolean within = KeyOrder.compare(from, 0, from.length, place) <= 0
                        && KeyOrder.compare(to, 0, to.length, place) > 0;
                return !within || visit(place, visitor) ? ENDED : STOPPED;
            }
            int found = cursor.searchLeaf(key, 0, key.length);
            for (int i = (first ? TreeNode.countBelow(found) : TreeNode.countUpTo(found)) - 1; i >= 0; i--) {
                if (KeyOrder.compare(from, 0, from.length, TreeNode.row(place, i)) > 0) {
                    return ENDED;
                } else if (!visit(TreeNode.row(place, i), visitor)) {
                    return STOPPED;
                }
            }
            if (root == 0
                    || !KeyCursor.copyLowFence(root, key, key.length, fence)
                    || Arrays.compareUnsigned(fence.array(), 0, fence.size(), from, 0, from.length) <= 0) {
                return ENDED;
            }
            key = highestKeyBelow(fence);
        }
    }

    /** The same in a table that is hashed on whole keys, where each of a hash's rows has a cell of its own. */
    private int scanKeysOfHash(
            MemoryTable table,
            int hash,
            byte[] from,
            boolean fromExcluded,
            byte @Nullable [] to,
            boolean descending,
            RowVisitor visitor) {
        long bucket = cursor.openBucket(table.hashIndex(), hash, (use & KeyCursor.WRITE) != 0);
        if (bucket == 0) {
            return BUSY;
        }
        int count = sortEntries(table.hashIndex(), bucket, hash, hash + 1);
        for (int i = 0; i < count; i++) {
            long block = TaggedAddress.block(sorted[descending ? count - 1 - i : i]);
            row.truncate(0);
            RowLayout.appendKey(block, row);
            if (compareRowWith(from) >= (fromExcluded ? 1 : 0)
                    && (to == null || compareRowWith(to) < 0)
                    && !visit(block, visitor)) {
                return STOPPED;
            }
        }
        return ENDED;
    }

    private int compareRowWith(byte[] bound) {
        return Arrays.compareUnsigned(row.array(), 0, row.size(), bound, 0, bound.length);
    }

    private byte[] highestKeyBelow(ByteSink bound) {
        int last = bound.size() - 1;
        if (bound.array()[last] == 0) {
            return bound.copy(0, last);
        }
        padded = padded != null ? padded : new byte[Block.MAX_KEY_LENGTH];
        System.arraycopy(bound.array(), 0, padded, 0, bound.size());
        Arrays.fill(padded, bound.size(), padded.length, (byte) 0xFF);
        padded[last]--;
        return padded;
    }

    private static boolean isBelow(byte[] key, int length, byte[] bound, int shared) {
        return shared < bound.length && (shared == length || Byte.compareUnsigned(key[shared], bound[shared]) < 0);
    }

    private void begin(MemoryTable table, boolean forWrite) {
        owner = table.owner;
        window = FIRST_WINDOW;
        use = KeyCursor.RANGE | (forWrite ? KeyCursor.WRITE : KeyCursor.READ);
    }

    /** @param after null, or a key whose hash is in the range */
    int scanHashes(
            MemoryTable table,
            int firstHash,
            int endHash,
            byte @Nullable [] after,
            boolean forWrite,
            RowVisitor visitor) {
        begin(table, forWrite);
        HashIndex index = table.hashIndex();
        int next = firstHash;
        if (after != null) {
            int hash = table.hash(after, 0, after.length);
            int outcome = scanRange(table, hash, after, true, null, visitor);
            if (outcome != ENDED) {
                return outcome;
            }
            next = hash + 1;
        }
        for (int warmEnd = 0; next < endHash; next = index.hashAfterBucketOf(next)) {
            if (next >= warmEnd) {
                warmEnd = warmBuckets(index, next, endHash);
            }
            long bucket = cursor.openBucket(index, next, (use & KeyCursor.WRITE) != 0);
            int outcome = bucket == 0 ? BUSY : scanBucket(table, bucket, next, endHash, visitor);
            if (outcome != ENDED) {
                return outcome;
            }
        }
        return ENDED;
    }

    private int scanBucket(MemoryTable table, long bucket, int lowestHash, int endHash, RowVisitor visitor) {
        int count = sortEntries(table.hashIndex(), bucket, lowestHash, endHash);
        for (int i = 0; i < count; i++) {
            long block = TaggedAddress.block(sorted[i]);
            int outcome = Block.kind(block) == Block.ROW
                    ? (visit(block, visitor) ? ENDED : STOPPED)
                    : scanRange(table, lowestHash + TaggedAddress.tag(sorted[i]), LOWEST, false, null, visitor);
            if (outcome != ENDED) {
                return outcome;
            }
        }
        return ENDED;
    }

    /** Lists a bucket's entries of these hashes in the table's order, each tagged with how far its hash is from the lowest. */
    private int sortEntries(HashIndex index, long bucket, int lowestHash, int endHash) {
        int depth = index.depthOf(lowestHash);
        int hashAfterBucket = index.hashAfterBucketOf(lowestHash);
        int count = 0;
        for (long line = bucket; line != 0; line = Bucket.next(line)) {
            if (sorted.length < count + Bucket.CELLS) {
                sorted = Arrays.copyOf(sorted, 2 * sorted.length);
            }
            for (int i = Bucket.countIn(line) - 1; i >= 0; i--) {
                int hash = index.hashAt(line, i, depth, hashAfterBucket, row);
                if (hash >= lowestHash && hash < endHash) {
                    insert(TaggedAddress.of(hash - lowestHash, Bucket.block(Bucket.cell(line, i))), count++);
                }
            }
        }
        return count;
    }

    private void insert(long entry, int count) {
        int at = count;
        for (; at > 0 && isAfter(sorted[at - 1], entry); at--) {
            sorted[at] = sorted[at - 1];
        }
        sorted[at] = entry;
    }

    /** Only rows can have equal hashes. */
    private boolean isAfter(long entry, long other) {
        if (TaggedAddress.tag(entry) != TaggedAddress.tag(other)) {
            return entry > other;
        }
        row.truncate(0);
        int first = RowLayout.appendKey(TaggedAddress.block(entry), row);
        RowLayout.appendKey(TaggedAddress.block(other), row);
        return Arrays.compareUnsigned(row.array(), 0, first, row.array(), first, row.size()) > 0;
    }

    /** Returns the first hash beyond the buckets whose rows it loaded. They are not latched yet, so it only guesses. */
    private int warmBuckets(HashIndex index, int firstHash, int endHash) {
        int hash = firstHash;
        int count = 0;
        for (int buckets = 0; count < window && buckets < window && hash < endHash; buckets++) {
            count = queueLine(index.bucketOf(hash), count);
            hash = index.hashAfterBucketOf(hash);
        }
        for (int seen = 0; seen < count; ) {
            warmer.loadStarts();
            for (int loaded = count; seen < loaded; seen++) {
                count = queueBelow(ahead[seen], count);
            }
        }
        loadWindow();
        return hash;
    }

    /** Queues the blocks that an overflow line or a small leaf points to. These methods return how many are queued then. */
    private int queueBelow(long block, int queued) {
        int sizeClass = Block.sizeClass(block);
        if (sizeClass == SizeClass.OVERFLOW_LINE) {
            return queueLine(block & -SizeClass.LINE_BYTES, queued);
        }
        int count = queued;
        if (SizeClass.isLeaf(sizeClass)) {
            for (int i = Math.min(TreeNode.count(block), FIRST_WINDOW) - 1; i >= 0; i--) {
                count = queue(TreeNode.row(block, i), count);
            }
        }
        return count;
    }

    private int queueLine(long line, int queued) {
        int count = queued;
        for (int i = Math.min(Bucket.CELLS, Bucket.countIn(line)) - 1; i >= 0; i--) {
            count = queue(Bucket.block(Bucket.cell(line, i)), count);
        }
        return Bucket.links(line) == 0 ? count : queue(Bucket.guessNext(line), count);
    }

    private int queue(long block, int queued) {
        if (queued == ahead.length) {
            return queued;
        }
        ahead[queued] = block;
        warmer.addBlock(block);
        return queued + 1;
    }

    private boolean visitRows(long leaf, int first, int end, RowVisitor visitor) {
        int warmEnd = end - first > 1 ? first : end;
        for (int i = first; i < end; i++) {
            if (i == warmEnd) {
                warmEnd = Math.min(end, i + window);
                for (int next = i; next < warmEnd; next++) {
                    warmer.addBlock(TreeNode.row(leaf, next));
                }
                loadWindow();
            }
            if (!visit(TreeNode.row(leaf, i), visitor)) {
                return false;
            }
        }
        return true;
    }

    private void loadWindow() {
        warmer.load();
        window = Math.min(2 * window, LARGEST_WINDOW);
    }

    private boolean visit(long block, RowVisitor visitor) {
        boolean inline = InlineEntry.is(block);
        row.truncate(0);
        int keyLength = inline ? InlineEntry.appendKey(block, row) : RowLayout.appendKey(block, row);
        int valueLength = inline ? InlineEntry.appendValue(row) : RowLayout.appendValue(block, row);
        byte[] copy = row.array();
        row.clear(KEPT_ROW_BYTES);
        return visitor.visit(copy, keyLength, valueLength);
    }
}
