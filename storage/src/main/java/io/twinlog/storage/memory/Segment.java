package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.SizeClass.LINE_BYTES;

import io.twinlog.storage.offheap.Memory;

/**
 * A fixed-size part of a {@link HashIndex}, for the hashes that share their top {@code depth} bits. The next bits name
 * a {@link Bucket}, so the buckets are in hash order.
 */
final class Segment {
    static final int BUCKET_BITS = 7;
    static final int BUCKETS = 1 << BUCKET_BITS;
    static final int BYTES = (1 + BUCKETS) * LINE_BYTES;

    private static final int FIRST_HASH = Block.HEADER_BYTES;

    private Segment() {}

    /** Makes a segment of empty buckets, which are changing until it is {@link #open opened}. */
    static long create(Allocator allocator, int owner, int firstHash) {
        long segment = allocator.allocate(Block.INDEX, owner, SizeClass.SEGMENT);
        Memory.putLong(segment + FIRST_HASH, firstHash);
        for (int i = 0; i < BUCKETS; i++) {
            Latch.shut(bucket(segment, i));
            Bucket.clear(bucket(segment, i));
        }
        return segment;
    }

    static void open(long segment) {
        for (int i = 0; i < BUCKETS; i++) {
            Latch.endChange(bucket(segment, i));
        }
    }

    /** Frees a frozen segment and its overflow lines. */
    static void free(long segment, Allocator allocator) {
        for (int i = 0; i < BUCKETS; i++) {
            long line = Bucket.next(bucket(segment, i));
            Latch.shut(bucket(segment, i));
            while (line != 0) {
                long next = Bucket.next(line);
                allocator.free(line);
                line = next;
            }
        }
        allocator.free(segment);
    }

    static int firstHash(long segment) {
        return (int) Memory.getLong(segment + FIRST_HASH);
    }

    static long bucket(long segment, int index) {
        return segment + (1L + index) * LINE_BYTES;
    }

    static int bucketIndex(int depth, int hash) {
        return (hash >>> (TaggedAddress.TAG_BITS - BUCKET_BITS - depth)) & (BUCKETS - 1);
    }

    /** The entries in a run of buckets. It is a guess while others write. */
    static int size(long segment, int firstBucket, int buckets) {
        int size = 0;
        for (int i = firstBucket; i < firstBucket + buckets; i++) {
            size += Bucket.size(bucket(segment, i));
        }
        return size;
    }

    /** Whether another access than the one with this bit holds a bucket. */
    static boolean isHeldByOthers(long segment, long mine) {
        long holders = 0;
        for (int i = 0; i < BUCKETS; i++) {
            holders |= Memory.getLong(bucket(segment, i));
        }
        return (holders & Latch.HOLDERS & ~mine) != 0;
    }

    /** Marks every bucket as changing, so that nobody can latch one. Fails if another access holds any. */
    static boolean tryFreeze(long segment, long mine) {
        for (int i = 0; i < BUCKETS; i++) {
            long bucket = bucket(segment, i);
            long word = Latch.read(bucket);
            if ((word & Latch.HOLDERS & ~mine) != 0 || !Memory.compareAndSet(bucket, word, word | Latch.CHANGING)) {
                thaw(segment, i);
                return false;
            }
        }
        return true;
    }

    static void thaw(long segment, int buckets) {
        for (int i = 0; i < buckets; i++) {
            Latch.cancelChange(bucket(segment, i));
        }
    }
}
