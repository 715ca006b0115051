package io.twinlog.storage.memory;

import io.twinlog.storage.offheap.Memory;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.agrona.collections.IntHashSet;

/**
 * A map from a hash to one block, by extendible hashing: a directory, indexed by the top bits of the hash, leads to
 * {@link Segment}s. It grows and shrinks one segment at a time, so nothing is ever rehashed as a whole.
 *
 * <p>A writer splits or merges segments only if no other access holds a latch in them, and its own latches pass to the
 * new buckets. Otherwise overflow lines take the entries. A segment that grows far too full is left to maintenance.
 */
final class HashIndex {
    static final int HASH_LIMIT = 1 << TaggedAddress.TAG_BITS;

    /** No shared counter says how full a segment is. It is counted when one of its buckets gets this large. */
    private static final int LARGE_BUCKET = 13;
    /**
     * A bucket gets this large only if hashes are bunched, as when a copy arrives in hash order. Its segment is then
     * split early.
     */
    private static final int BUNCHED_BUCKET = 28;

    private static final int SPLIT_AT = Segment.BUCKETS * 13 / 2;
    private static final int MERGED_PER_BUCKET = 3;
    private static final int SAMPLED_BUCKETS = 8;
    private static final int FILLED_SAMPLE = 16;
    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

    private final int owner;
    /** One hash in each segment that is overdue for a split. */
    private final IntHashSet overdue = new IntHashSet();
    /** Each entry is a {@link TaggedAddress} of a segment, tagged with its depth. Changed only under the monitor. */
    private volatile long[] directory = new long[1];

    HashIndex(Allocator allocator, int owner) {
        this.owner = owner;
        install(Segment.create(allocator, owner, 0), 0);
    }

    /** The directory's entry. A bucket that is found through it is the right one only while that stays the same. */
    long entryOf(int hash) {
        long[] entries = directory;
        return (long) ENTRY.getAcquire(entries, hash >>> shiftOf(entries));
    }

    static long bucketIn(long entry, int hash) {
        return Segment.bucket(TaggedAddress.block(entry), Segment.bucketIndex(depthIn(entry), hash));
    }

    long bucketOf(int hash) {
        return bucketIn(entryOf(hash), hash);
    }

    /** How many of the top bits all the hashes of this one's segment share. */
    int depthOf(int hash) {
        return depthIn(entryOf(hash));
    }

    /** The first hash of the next bucket, or {@link #HASH_LIMIT}. */
    int hashAfterBucketOf(int hash) {
        return (hash | (span(depthIn(entryOf(hash)) + Segment.BUCKET_BITS) - 1)) + 1;
    }

    /** Latches the hash's bucket for writing and returns it, or returns 0 at once. */
    synchronized long tryTakeBucket(int hash, HeldLatches latches) {
        long bucket = bucketOf(hash);
        return latches.tryTakeExclusive(bucket) ? bucket : 0;
    }

    /** Runs after an insert that left the hash's bucket with this size. Returns true if maintenance must split it. */
    boolean grew(int hash, int bucketSize, Allocator allocator, HeldLatches latches) {
        return bucketSize >= LARGE_BUCKET && !splitWhileFull(hash, allocator, latches);
    }

    /** Runs after a delete that emptied the hash's bucket. */
    void shrank(int hash, int leastDepth, Allocator allocator, HeldLatches latches) {
        boolean merged = true;
        while (merged && depthOf(hash) > leastDepth && isWorthMerging(hash)) {
            merged = tryMerge(hash, allocator, latches);
        }
    }

    /** Splits one overdue segment, and returns false if there was none. For the sole owner. */
    synchronized boolean splitOverdue(Allocator allocator, HeldLatches latches) {
        if (overdue.isEmpty()) {
            return false;
        }
        int hash = overdue.iterator().nextValue();
        overdue.remove(hash);
        splitWhileFull(hash, allocator, latches);
        return true;
    }

    void segmentMoved(long segment) {
        publish(segment, depthIn(entryOf(Segment.firstHash(segment))));
    }

    /** Returns false if the segment is overdue. */
    private boolean splitWhileFull(int hash, Allocator allocator, HeldLatches latches) {
        while (true) {
            long entry = entryOf(hash);
            long segment = TaggedAddress.block(entry);
            int bucketSize = Bucket.size(bucketIn(entry, hash));
            int size = expectedSize(entry, hash);
            if (size < SPLIT_AT && bucketSize < BUNCHED_BUCKET) {
                return true;
            }
            if (Segment.isHeldByOthers(segment, latches.mine) || !trySplit(entry, allocator, latches)) {
                return (size < SPLIT_AT * 3 / 2 && bucketSize < 2 * BUNCHED_BUCKET) || !noteOverdue(segment, hash);
            }
        }
    }

    /**
     * The entries in the hash's segment. A copy fills a segment from its start, so one whose end is still sparse is judged by
     * the buckets before this hash, with a margin for chance. It is then split before most of its entries have come.
     */
    private static int expectedSize(long entry, int hash) {
        long segment = TaggedAddress.block(entry);
        if (Segment.size(segment, Segment.BUCKETS - SAMPLED_BUCKETS, SAMPLED_BUCKETS) > 2 * SAMPLED_BUCKETS) {
            return Segment.size(segment, 0, Segment.BUCKETS);
        }
        int first = Segment.bucketIndex(depthIn(entry), hash) - FILLED_SAMPLE;
        return first < 0 ? 0 : Segment.size(segment, first, FILLED_SAMPLE) * (Segment.BUCKETS / FILLED_SAMPLE) * 3 / 4;
    }

    /** A segment is noted by a hash in its fullest bucket, since that may be the only reason to split it. */
    private synchronized boolean noteOverdue(long segment, int hash) {
        for (IntHashSet.IntIterator noted = overdue.iterator(); noted.hasNext(); ) {
            if (TaggedAddress.block(entryOf(noted.nextValue())) == segment) {
                return false;
            }
        }
        return overdue.add(hash);
    }

    private synchronized boolean trySplit(long entry, Allocator allocator, HeldLatches latches) {
        long segment = TaggedAddress.block(entry);
        if (!Segment.tryFreeze(segment, latches.mine)) {
            return false;
        }
        int depth = depthIn(entry) + 1;
        if (1 << depth > directory.length) {
            doubleDirectory();
        }
        long low = Segment.create(allocator, owner, Segment.firstHash(segment));
        long high = Segment.create(allocator, owner, Segment.firstHash(segment) + span(depth));
        for (int i = 0; i < Segment.BUCKETS; i++) {
            long bucket = Segment.bucket(segment, i);
            long half = i < Segment.BUCKETS / 2 ? low : high;
            copyEntries(bucket, half, depth, allocator);
            latches.adopt(Segment.bucket(half, 2 * i % Segment.BUCKETS), Latch.holding(bucket));
            latches.adopt(Segment.bucket(half, 2 * i % Segment.BUCKETS + 1), Latch.holding(bucket));
        }
        install(low, depth);
        install(high, depth);
        Segment.free(segment, allocator);
        return true;
    }

    /** Looks at more and more buckets, so that a delete in a segment that is well filled loads one more line at most. */
    private boolean isWorthMerging(int hash) {
        long entry = entryOf(hash);
        int depth = depthIn(entry);
        int index = Segment.bucketIndex(depth, hash);
        long segment = TaggedAddress.block(entry);
        if (!Bucket.isEmpty(Segment.bucket(segment, index ^ 1))) {
            return false;
        }
        long buddyEntry = entryOf(hash ^ span(depth));
        long buddy = TaggedAddress.block(buddyEntry);
        return depthIn(buddyEntry) == depth
                && areSparse(segment, buddy, index & -SAMPLED_BUCKETS, SAMPLED_BUCKETS)
                && areSparse(segment, buddy, 0, Segment.BUCKETS)
                && !isBunched(segment)
                && !isBunched(buddy);
    }

    private static boolean areSparse(long segment, long buddy, int first, int buckets) {
        return Segment.size(segment, first, buckets) + Segment.size(buddy, first, buckets)
                <= MERGED_PER_BUCKET * buckets;
    }

    /** Half the limit, so that the next insert does not undo a merge. */
    private static boolean isBunched(long segment) {
        for (int i = 0; i < Segment.BUCKETS; i += 2) {
            if (Segment.size(segment, i, 2) > BUNCHED_BUCKET / 2) {
                return true;
            }
        }
        return false;
    }

    private synchronized boolean tryMerge(int hash, Allocator allocator, HeldLatches latches) {
        int depth = depthIn(entryOf(hash));
        int lowHash = hash & -span(depth - 1);
        long lowEntry = entryOf(lowHash);
        long highEntry = entryOf(lowHash + span(depth));
        long low = TaggedAddress.block(lowEntry);
        long high = TaggedAddress.block(highEntry);
        if (depthIn(lowEntry) != depthIn(highEntry) || !Segment.tryFreeze(low, latches.mine)) {
            return false;
        }
        if (!Segment.tryFreeze(high, latches.mine)) {
            Segment.thaw(low, Segment.BUCKETS);
            return false;
        }
        long merged = Segment.create(allocator, owner, lowHash);
        for (int i = 0; i < 2 * Segment.BUCKETS; i++) {
            long bucket = Segment.bucket(i < Segment.BUCKETS ? low : high, i % Segment.BUCKETS);
            copyEntries(bucket, merged, depth - 1, allocator);
            latches.adopt(Segment.bucket(merged, i / 2), Latch.holding(bucket));
        }
        install(merged, depth - 1);
        Segment.free(low, allocator);
        Segment.free(high, allocator);
        return true;
    }

    private void copyEntries(long bucket, long segment, int depth, Allocator allocator) {
        for (long line = bucket; line != 0; line = Bucket.next(line)) {
            for (int i = Bucket.countIn(line) - 1; i >= 0; i--) {
                long entry = Memory.getLong(Bucket.cell(line, i));
                long target = Segment.bucket(segment, Segment.bucketIndex(depth, TaggedAddress.tag(entry)));
                Bucket.add(target, entry, allocator, owner);
            }
        }
    }

    private void install(long segment, int depth) {
        Segment.open(segment);
        publish(segment, depth);
    }

    private void publish(long segment, int depth) {
        long[] entries = directory;
        int first = Segment.firstHash(segment) >>> shiftOf(entries);
        for (int i = first; i < first + (entries.length >>> depth); i++) {
            ENTRY.setRelease(entries, i, TaggedAddress.of(depth, segment));
        }
    }

    private void doubleDirectory() {
        long[] entries = directory;
        long[] wider = new long[2 * entries.length];
        for (int i = 0; i < wider.length; i++) {
            wider[i] = entries[i / 2];
        }
        directory = wider;
    }

    private static int shiftOf(long[] entries) {
        return TaggedAddress.TAG_BITS - Integer.numberOfTrailingZeros(entries.length);
    }

    private static int depthIn(long entry) {
        return TaggedAddress.tag(entry);
    }

    /** The number of hashes that a segment of this depth covers. */
    private static int span(int depth) {
        return HASH_LIMIT >>> depth;
    }
}
