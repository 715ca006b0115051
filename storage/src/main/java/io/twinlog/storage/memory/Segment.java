package io.twinlog.storage.memory;

import static io.twinlog.storage.memory.SizeClass.LINE_BYTES;

import io.twinlog.storage.offheap.AddressSpace;
import io.twinlog.storage.offheap.Memory;
import io.twinlog.storage.offheap.Touches;

/**
 * A part of a {@link HashIndex}, for the hashes that share their top {@code depth} bits. It divides them evenly among its
 * {@link Bucket}s, in hash order. Segments come in sizes about a quarter apart, so none need be half empty.
 *
 * <p>A segment is named by an entry of the directory, which holds its block's address, its depth and its number of buckets.
 */
final class Segment {
    static final int SIZES = 12;
    static final int SIZES_PER_DOUBLING = 3;

    /** All are multiples of the number of {@linkplain MemoryTable#partOf parts}, so no bucket lies in two. */
    private static final int[] SMALLEST_BUCKETS = {128, 160, 208};

    private static final int FIRST_HASH = Block.HEADER_BYTES;
    private static final int DEPTH_SHIFT = 40;
    private static final int BUCKETS_SHIFT = 48;

    private Segment() {}

    static int bucketsOfSize(int size) {
        return SMALLEST_BUCKETS[size % SIZES_PER_DOUBLING] << (size / SIZES_PER_DOUBLING);
    }

    static int bytesOfSize(int size) {
        return (1 + bucketsOfSize(size)) * LINE_BYTES;
    }

    /** Makes a segment of empty buckets, which are changing until it is {@link #open opened}. */
    static long create(Allocator allocator, int owner, int firstHash, int depth, int size) {
        long block = allocator.allocate(Block.INDEX, owner, SizeClass.FIRST_SEGMENT + size);
        Memory.putLong(block + FIRST_HASH, firstHash);
        long segment = (long) bucketsOfSize(size) << BUCKETS_SHIFT | (long) depth << DEPTH_SHIFT | block;
        for (int i = 0; i < buckets(segment); i++) {
            Latch.shut(bucket(segment, i));
        }
        return segment;
    }

    static void open(long segment) {
        for (int i = 0; i < buckets(segment); i++) {
            Latch.endChange(bucket(segment, i));
        }
    }

    /** Frees a frozen segment and its overflow lines. */
    static void free(long segment, Allocator allocator) {
        for (int i = 0; i < buckets(segment); i++) {
            long line = Bucket.next(bucket(segment, i));
            Latch.shut(bucket(segment, i));
            while (line != 0) {
                long next = Bucket.next(line);
                allocator.free(line);
                line = next;
            }
        }
        allocator.free(block(segment));
    }

    static long block(long segment) {
        return segment & (AddressSpace.BYTES - 1);
    }

    static long movedTo(long segment, long block) {
        return segment - block(segment) + block;
    }

    static int depth(long segment) {
        return (int) (segment >>> DEPTH_SHIFT) & 0xFF;
    }

    static int buckets(long segment) {
        return (int) (segment >>> BUCKETS_SHIFT);
    }

    static int size(long segment) {
        return Block.sizeClass(block(segment)) - SizeClass.FIRST_SEGMENT;
    }

    /** The number of hashes that it covers. */
    static int span(long segment) {
        return HashIndex.HASH_LIMIT >>> depth(segment);
    }

    static int firstHash(long segment) {
        return (int) Memory.getLong(block(segment) + FIRST_HASH);
    }

    static long bucket(long segment, int index) {
        return block(segment) + (1L + index) * LINE_BYTES;
    }

    static int bucketIndex(long segment, int hash) {
        long fraction = Integer.toUnsignedLong(hash << (Integer.SIZE - KeyedHash.TAG_BITS + depth(segment)));
        return (int) ((fraction * buckets(segment)) >>> Integer.SIZE);
    }

    /** How far the first hash of a bucket is from the segment's. */
    static int offsetOfBucket(long segment, int index) {
        return (int) Math.ceilDiv((long) index * span(segment), buckets(segment));
    }

    /** The entries in a run of buckets. It is a guess while others write. */
    static int entries(long segment, int firstBucket, int buckets) {
        int entries = 0;
        for (int i = firstBucket; i < firstBucket + buckets; i++) {
            entries += Bucket.size(bucket(segment, i));
        }
        return entries;
    }

    /** Whether another access than the one with this bit holds a bucket. */
    static boolean isHeldByOthers(long segment, long mine) {
        long holders = 0;
        for (int i = 0; i < buckets(segment); i++) {
            holders |= Memory.getLong(bucket(segment, i));
        }
        return (holders & Latch.HOLDERS & ~mine) != 0;
    }

    /** Each would otherwise be a wait for memory of its own. */
    static void touchOverflowLines(long segment) {
        long sum = 0;
        for (int i = 0; i < buckets(segment); i++) {
            sum += Memory.getLong(Bucket.guessNext(bucket(segment, i)) * Bucket.links(bucket(segment, i)));
        }
        Touches.keep((int) sum);
    }

    /** Marks every bucket as changing, so that nobody can latch one. Fails if another access holds any, or is freezing them. */
    static boolean tryFreeze(long segment, long mine) {
        for (int i = 0; i < buckets(segment); i++) {
            long bucket = bucket(segment, i);
            long word = Latch.read(bucket);
            if ((word & ((Latch.HOLDERS & ~mine) | Latch.CHANGING)) != 0
                    || !Memory.compareAndSet(bucket, word, word | Latch.CHANGING)) {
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
