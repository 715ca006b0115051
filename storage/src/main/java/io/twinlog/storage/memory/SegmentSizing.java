package io.twinlog.storage.memory;

/**
 * Says how large the {@link Segment}s of one {@link HashIndex} should be. No segment counts its entries, since each write would
 * then load one more line. Hashes are spread evenly, so the table's count tells enough, and a bucket that is far too large shows
 * where they are not.
 */
final class SegmentSizing {
    /** A segment is looked at when one of its buckets gets this large, as about one insert in fifty makes it. */
    static final int LARGE_BUCKET = 13;

    /** A bucket gets this large only if hashes are bunched, as when rows arrive in the order of a scan. */
    private static final int BUNCHED_BUCKET = 24;

    // A segment grows at so many entries a bucket. Each has a limit of its own, so that they do not all grow at once.
    private static final double LEAST_LIMIT = 6;
    private static final double LIMIT_RANGE = 0.75;
    private static final double OVERDUE_LOAD = 11;

    private static final int SAMPLED_BUCKETS = 8;
    private static final int SPREAD = 0x9E3779B9;

    private final TableSet set;
    private final int owner;
    private volatile long expectedEntries;

    SegmentSizing(TableSet set, int owner) {
        this.set = set;
        this.owner = owner;
    }

    void expect(long entries) {
        expectedEntries = entries;
    }

    /** At most twice as many as it has. A bucket covers at least one hash. */
    int wantedBuckets(long segment, int bucketSize) {
        int most = 2 * Segment.buckets(segment);
        if (most > Segment.span(segment)) {
            return 0;
        } else if (bucketSize >= BUNCHED_BUCKET) {
            return most;
        }
        long entries = Math.max(expectedEntries, set.total(owner, TableCounters.INDEX_ENTRIES));
        double share = Integer.toUnsignedLong(Integer.reverse(Segment.firstHash(segment)) * SPREAD) / 0x1p32;
        return (int) Math.min(most, (entries >> Segment.depth(segment)) / (LEAST_LIMIT + share * LIMIT_RANGE));
    }

    boolean isOverdue(long segment, int bucketSize) {
        long entries = set.total(owner, TableCounters.INDEX_ENTRIES) >> Segment.depth(segment);
        return bucketSize >= 2 * BUNCHED_BUCKET || entries >= OVERDUE_LOAD * Segment.buckets(segment);
    }

    /**
     * Whether it grows by becoming two. Large segments keep the directory in the processor's cache. But a small table needs many, or other threads would always
     * hold a latch in the one that is to grow.
     */
    static boolean splits(long segment, int bucketSize, int wantedBuckets) {
        int doublings = Math.clamp(Segment.depth(segment) / 2 - 1, 0, Segment.SIZES / Segment.SIZES_PER_DOUBLING - 1);
        return bucketSize >= BUNCHED_BUCKET
                || wantedBuckets > Segment.bucketsOfSize((doublings + 1) * Segment.SIZES_PER_DOUBLING - 1);
    }

    /** The smallest size with so many buckets. */
    static int sizeFor(int buckets) {
        int size = 0;
        while (size < Segment.SIZES - 1 && Segment.bucketsOfSize(size) < buckets) {
            size++;
        }
        return size;
    }

    /**
     * Whether half as many buckets would be ample. It looks at more and more of them, so that a delete in a segment that is well
     * filled loads one more line at most. Rows that go in the order of a scan leave one end full.
     */
    static boolean isSparse(long segment, int hash) {
        int index = Segment.bucketIndex(segment, hash);
        int buckets = Segment.buckets(segment);
        return Bucket.countIn(Segment.bucket(segment, index ^ 1)) <= 1
                && isSparse(segment, index & -SAMPLED_BUCKETS, SAMPLED_BUCKETS)
                && isSparse(segment, buckets - SAMPLED_BUCKETS, SAMPLED_BUCKETS)
                && isSparse(segment, 0, SAMPLED_BUCKETS)
                && isSparse(segment, 0, buckets / 4)
                && isSparse(segment, 0, buckets)
                && !isBunched(segment);
    }

    private static boolean isSparse(long segment, int first, int buckets) {
        // The whole has a wider limit than its samples, so that it is seldom counted in vain.
        int limit = buckets == Segment.buckets(segment) ? 2 * buckets : 3 * buckets / 2;
        return Segment.entries(segment, first, buckets) <= limit;
    }

    /** Half the limit, so that the next insert does not make it grow again. */
    private static boolean isBunched(long segment) {
        for (int i = 0; i < Segment.buckets(segment); i += 2) {
            if (Segment.entries(segment, i, 2) > BUNCHED_BUCKET / 2 + 2) {
                return true;
            }
        }
        return false;
    }
}
