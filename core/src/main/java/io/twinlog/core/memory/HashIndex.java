package io.twinlog.core.memory;

import io.twinlog.core.offheap.Memory;
import java.util.Arrays;

/**
 * A sorted map from a hash to one block, by extendible hashing: a directory, indexed by the top bits of
 * the hash, leads to {@link Segment}s. It grows and shrinks one segment at a time, so nothing is ever
 * rehashed as a whole.
 */
final class HashIndex {
    static final int HASH_LIMIT = 1 << TaggedAddress.TAG_BITS;

    /** At this depth every hash has a home of its own. */
    private static final int MAX_DEPTH = TaggedAddress.TAG_BITS - Segment.HOME_BITS;

    private static final int DEPTH_BITS = 5;
    private static final long ONE_ENTRY = TaggedAddress.of(1 << DEPTH_BITS, 0);
    private static final int SPLIT_AT = Segment.HOME_SLOTS * 3 / 4;
    private static final int MERGED_LIMIT = Segment.HOME_SLOTS * 3 / 8;
    /** A merge fails if the entries are bunched, so it is not tried at every delete. */
    private static final int MERGE_INTERVAL = 32;

    private final Heap heap;
    private final int owner;
    /**
     * Each element is an {@link TaggedAddress} of a segment. Its tag holds the depth and, in the first of the
     * segment's elements, the number of entries above that.
     */
    private long[] directory = new long[1];

    private int directoryShift = TaggedAddress.TAG_BITS;

    HashIndex(Heap heap, int owner) {
        this.heap = heap;
        this.owner = owner;
        install(Segment.create(heap, owner, 0), 0, 0);
    }

    /** Where a search for the hash begins. Finding that loads nothing from the segment. */
    long homeSlot(int hash) {
        long entry = directory[hash >>> directoryShift];
        return Segment.homeSlot(TaggedAddress.block(entry), depthIn(entry), hash);
    }

    /** The slot that holds the hash, or where it belongs. */
    long seek(int hash) {
        return Segment.seek(homeSlot(hash), hash);
    }

    /** The hash's block, or 0, given the slot that {@link #seek} gave. */
    static long blockAt(long slot, int hash) {
        long entry = Memory.getLong(slot);
        return TaggedAddress.tag(entry) == hash ? TaggedAddress.block(entry) : 0;
    }

    /** Adds a hash that is absent, at the slot that {@link #seek} gave. */
    void insert(long slot, int hash, long block) {
        int depth = depthOf(hash);
        if ((countOf(hash) < SPLIT_AT || depth == MAX_DEPTH)
                && Segment.insert(segmentOf(hash), depth, slot, TaggedAddress.of(hash, block))) {
            directory[countIndex(hash)] += ONE_ENTRY;
        } else {
            split(segmentOf(hash), depth);
            insert(seek(hash), hash, block);
        }
    }

    void remove(long slot, int hash) {
        int depth = depthOf(hash);
        Segment.remove(segmentOf(hash), depth, slot);
        directory[countIndex(hash)] -= ONE_ENTRY;
        if (countOf(hash) % MERGE_INTERVAL == 0) {
            while (depth > 0 && merge(hash, depth)) {
                depth--;
            }
        }
    }

    void segmentMoved(long segment) {
        int hash = Segment.firstHash(segment);
        install(segment, depthOf(hash), countOf(hash));
    }

    long segmentOf(int hash) {
        return TaggedAddress.block(directory[hash >>> directoryShift]);
    }

    /** The first hash of the next segment, or {@link #HASH_LIMIT}. */
    int hashAfterSegmentOf(int hash) {
        int depth = depthOf(hash);
        return firstHash(hash, depth) + span(depth);
    }

    private void split(long segment, int depth) {
        if (span(depth) == 1 << directoryShift) {
            doubleDirectory();
        }
        for (int half = 0; half < 2; half++) {
            long part = Segment.create(heap, owner, Segment.firstHash(segment) + half * span(depth + 1));
            int count = Segment.append(segment, part, depth + 1, Segment.MAX_DISPLACEMENT);
            if (count < 0) {
                throw new IllegalStateException("a split moved an entry further from its home");
            }
            install(part, depth + 1, count);
        }
        heap.free(segment);
    }

    private boolean merge(int hash, int depth) {
        int lowHash = firstHash(hash, depth - 1);
        int highHash = lowHash + span(depth);
        int count = countOf(lowHash) + countOf(highHash);
        if (depthOf(lowHash) != depth || depthOf(highHash) != depth || count > MERGED_LIMIT) {
            return false;
        }
        long merged = Segment.create(heap, owner, lowHash);
        // Half the limit, so that the next insert does not undo the merge.
        int limit = Segment.MAX_DISPLACEMENT / 2;
        if (Segment.append(segmentOf(lowHash), merged, depth - 1, limit) < 0
                || Segment.append(segmentOf(highHash), merged, depth - 1, limit) < 0) {
            heap.free(merged);
            return false;
        }
        heap.free(segmentOf(lowHash));
        heap.free(segmentOf(highHash));
        install(merged, depth - 1, count);
        return true;
    }

    private void install(long segment, int depth, int count) {
        int first = Segment.firstHash(segment) >>> directoryShift;
        Arrays.fill(directory, first, first + (span(depth) >>> directoryShift), TaggedAddress.of(depth, segment));
        directory[first] += count * ONE_ENTRY;
    }

    private void doubleDirectory() {
        long[] wider = new long[2 * directory.length];
        for (int i = 0; i < wider.length; i++) {
            wider[i] = directory[i / 2];
        }
        directory = wider;
        directoryShift--;
    }

    private int depthOf(int hash) {
        return depthIn(directory[hash >>> directoryShift]);
    }

    private static int depthIn(long entry) {
        return TaggedAddress.tag(entry) & ((1 << DEPTH_BITS) - 1);
    }

    private int countOf(int hash) {
        return TaggedAddress.tag(directory[countIndex(hash)]) >>> DEPTH_BITS;
    }

    private int countIndex(int hash) {
        return firstHash(hash, depthOf(hash)) >>> directoryShift;
    }

    private static int firstHash(int hash, int depth) {
        return hash & -span(depth);
    }

    /** The number of hashes that a segment of this depth covers. */
    private static int span(int depth) {
        return HASH_LIMIT >>> depth;
    }
}
