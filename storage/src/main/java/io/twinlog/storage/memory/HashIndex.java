package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import org.agrona.collections.IntHashSet;
import org.jspecify.annotations.Nullable;

/**
 * A map from hashes to blocks, by extendible hashing: a directory, indexed by the top bits of the hash, leads to
 * {@link Segment}s. It grows and shrinks one segment at a time, so nothing is ever rehashed as a whole. {@link SegmentSizing} says when.
 *
 * <p>A writer replaces segments only if no other access holds a latch in them, and its own latches pass to the
 * new buckets. Otherwise overflow lines take the entries. A segment that grows far too full is left to maintenance.
 */
final class HashIndex {
    static final int HASH_LIMIT = 1 << KeyedHash.TAG_BITS;

    /** From this depth on, a bucket has so few hashes that their tags tell them apart. */
    private static final int EXACT_DEPTH = 2;

    private static final VarHandle ENTRY = MethodHandles.arrayElementVarHandle(long[].class);

    final SegmentSizing sizing;

    private final int owner;
    private final @Nullable KeyedHash ofWholeKeys;
    private final int leastDepth;

    /** One hash in each segment that is overdue to grow. */
    private final IntHashSet overdue = new IntHashSet();

    /** Changed only under the monitor. A segment is freed only once it has been replaced here. */
    private volatile long[] directory = new long[1];

    /** @param ofWholeKeys null if the table has groups. The index then starts large enough for equal tags to mean equal hashes */
    HashIndex(TableSet set, int owner, @Nullable KeyedHash ofWholeKeys) {
        this.owner = owner;
        this.ofWholeKeys = ofWholeKeys;
        this.sizing = new SegmentSizing(set, owner);
        this.leastDepth = ofWholeKeys == null ? EXACT_DEPTH : 0;
        for (int hash = 0; hash < HASH_LIMIT; hash += HASH_LIMIT >>> leastDepth) {
            install(Segment.create(set.ownersAllocator, owner, hash, leastDepth, 0));
        }
    }

    /** A bucket that is found through the segment is the right one only while this stays the same. */
    long segmentOf(int hash) {
        long[] segments = directory;
        return (long) ENTRY.getAcquire(segments, hash >>> shiftOf(segments));
    }

    static long bucketIn(long segment, int hash) {
        return Segment.bucket(segment, Segment.bucketIndex(segment, hash));
    }

    long bucketOf(int hash) {
        return bucketIn(segmentOf(hash), hash);
    }

    /** How many of the top bits all the hashes of this one's segment share. */
    int depthOf(int hash) {
        return Segment.depth(segmentOf(hash));
    }

    /** The first hash of the next bucket, or {@link #HASH_LIMIT}. */
    int hashAfterBucketOf(int hash) {
        long segment = segmentOf(hash);
        return (hash & -Segment.span(segment))
                + Segment.offsetOfBucket(segment, Segment.bucketIndex(segment, hash) + 1);
    }

    /** The hash of an entry in a bucket that cannot change. */
    int hashAt(long line, int index, int depth, int hashAfterBucket, ByteSink scratch) {
        if (depth < EXACT_DEPTH && ofWholeKeys != null) {
            scratch.truncate(0);
            int length = RowLayout.appendKey(Bucket.block(Bucket.cell(line, index)), scratch);
            return ofWholeKeys.tag(scratch.array(), 0, length);
        }
        int last = hashAfterBucket - 1;
        return last - ((last - Bucket.tag(line, index)) & Bucket.TAG_MASK);
    }

    /** Latches the hash's bucket for writing and returns it, or returns 0 at once. */
    synchronized long tryTakeBucket(int hash, HeldLatches latches) {
        long bucket = bucketOf(hash);
        return latches.tryTakeExclusive(bucket) ? bucket : 0;
    }

    /** Runs after an insert that left the hash's bucket with this size. Returns true if maintenance must make it grow. */
    boolean grew(int hash, int bucketSize, Allocator allocator, HeldLatches latches) {
        return bucketSize >= SegmentSizing.LARGE_BUCKET && !growWhileFull(hash, allocator, latches);
    }

    /** Runs after a delete that emptied the hash's bucket. */
    void shrank(int hash, int shallowest, Allocator allocator, HeldLatches latches) {
        boolean smaller = true;
        while (smaller && SegmentSizing.isSparse(segmentOf(hash), hash)) {
            long segment = segmentOf(hash);
            int size = Segment.size(segment);
            smaller = size > 0
                    ? tryResize(segment, 0, Math.max(0, size - Segment.SIZES_PER_DOUBLING), allocator, latches)
                    : Segment.depth(segment) > Math.max(leastDepth, shallowest) && tryMerge(hash, allocator, latches);
        }
    }

    /** Makes one overdue segment grow, and returns false if there was none. For the sole owner. */
    synchronized boolean growOverdue(Allocator allocator, HeldLatches latches) {
        if (overdue.isEmpty()) {
            return false;
        }
        int hash = overdue.iterator().nextValue();
        overdue.remove(hash);
        growWhileFull(hash, allocator, latches);
        return true;
    }

    void segmentMoved(long block) {
        publish(Segment.movedTo(segmentOf(Segment.firstHash(block)), block));
    }

    /** Returns false if the segment is overdue. */
    private boolean growWhileFull(int hash, Allocator allocator, HeldLatches latches) {
        while (true) {
            long segment = segmentOf(hash);
            int bucketSize = Bucket.size(bucketIn(segment, hash));
            int wanted = sizing.wantedBuckets(segment, bucketSize);
            if (wanted <= Segment.buckets(segment)) {
                return true;
            }
            int deeper = SegmentSizing.splits(segment, bucketSize, wanted) ? 1 : 0;
            if (!tryResize(segment, deeper, SegmentSizing.sizeFor(wanted >> deeper), allocator, latches)) {
                return !sizing.isOverdue(segment, bucketSize) || !noteOverdue(segment, hash);
            }
        }
    }

    /** A segment is noted by a hash in its fullest bucket, since that may be the only reason for it to grow. */
    private synchronized boolean noteOverdue(long segment, int hash) {
        for (IntHashSet.IntIterator noted = overdue.iterator(); noted.hasNext(); ) {
            if (segmentOf(noted.nextValue()) == segment) {
                return false;
            }
        }
        return overdue.add(hash);
    }

    /**
     * Nobody else can replace the segment meanwhile, since the caller has a bucket of it.
     *
     * @param deeper 1 to split it, and otherwise 0
     */
    private boolean tryResize(long segment, int deeper, int size, Allocator allocator, HeldLatches latches) {
        if (Segment.isHeldByOthers(segment, latches.mine) || !Segment.tryFreeze(segment, latches.mine)) {
            return false;
        }
        int first = Segment.firstHash(segment);
        int depth = Segment.depth(segment) + deeper;
        long low = Segment.create(allocator, owner, first, depth, size);
        long high = deeper == 0 ? low : Segment.create(allocator, owner, first + Segment.span(low), depth, size);
        copyEntries(segment, low, high, allocator, latches);
        install(low);
        if (high != low) {
            install(high);
        }
        Segment.free(segment, allocator);
        return true;
    }

    /** The monitor keeps the other segment from being freed. */
    private synchronized boolean tryMerge(int hash, Allocator allocator, HeldLatches latches) {
        long own = segmentOf(hash);
        int buddyHash = hash ^ Segment.span(own);
        long buddy = segmentOf(buddyHash);
        if (Segment.depth(buddy) != Segment.depth(own)
                || Segment.size(buddy) > 0
                || !SegmentSizing.isSparse(buddy, buddyHash)
                || !Segment.tryFreeze(own, latches.mine)) {
            return false;
        }
        if (!Segment.tryFreeze(buddy, latches.mine)) {
            Segment.thaw(own, Segment.buckets(own));
            return false;
        }
        long merged = Segment.create(allocator, owner, hash & (-2 * Segment.span(own)), Segment.depth(own) - 1, 0);
        copyEntries(own, merged, merged, allocator, latches);
        copyEntries(buddy, merged, merged, allocator, latches);
        install(merged);
        Segment.free(own, allocator);
        Segment.free(buddy, allocator);
        return true;
    }

    /** Gives the entries and the latches of each half of a frozen segment to a new one. */
    private void copyEntries(long segment, long low, long high, Allocator allocator, HeldLatches latches) {
        Segment.touchOverflowLines(segment);
        int end = Segment.firstHash(segment);
        for (int i = 0; i < Segment.buckets(segment); i++) {
            int first = end;
            end = Segment.firstHash(segment) + Segment.offsetOfBucket(segment, i + 1);
            long target = i < Segment.buckets(segment) / 2 ? low : high;
            long bucket = Segment.bucket(segment, i);
            copyBucket(bucket, Segment.depth(segment), end, target, allocator);
            if (Latch.holding(bucket) != 0) {
                for (int heir = Segment.bucketIndex(target, first);
                        heir <= Segment.bucketIndex(target, end - 1);
                        heir++) {
                    latches.adopt(Segment.bucket(target, heir), Latch.holding(bucket));
                }
            }
        }
    }

    private void copyBucket(long bucket, int depth, int hashAfterBucket, long target, Allocator allocator) {
        for (long line = bucket; line != 0; line = Bucket.next(line)) {
            for (int i = Bucket.countIn(line) - 1; i >= 0; i--) {
                int hash = hashAt(line, i, depth, hashAfterBucket, allocator.scratch);
                Bucket.add(bucketIn(target, hash), hash, Bucket.block(Bucket.cell(line, i)), allocator, owner);
            }
        }
    }

    private void install(long segment) {
        Segment.open(segment);
        publish(segment);
    }

    private synchronized void publish(long segment) {
        while (1 << Segment.depth(segment) > directory.length) {
            doubleDirectory();
        }
        long[] segments = directory;
        int first = Segment.firstHash(segment) >>> shiftOf(segments);
        for (int i = first; i < first + (segments.length >>> Segment.depth(segment)); i++) {
            ENTRY.setRelease(segments, i, segment);
        }
    }

    private void doubleDirectory() {
        long[] segments = directory;
        long[] wider = new long[2 * segments.length];
        for (int i = 0; i < wider.length; i++) {
            wider[i] = segments[i / 2];
        }
        directory = wider;
    }

    private static int shiftOf(long[] segments) {
        return KeyedHash.TAG_BITS - Integer.numberOfTrailingZeros(segments.length);
    }
}
