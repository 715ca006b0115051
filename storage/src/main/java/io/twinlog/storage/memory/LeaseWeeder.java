package io.twinlog.storage.memory;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Weeds every {@link LeaseRowIndex} once half of the listed rows may have gone, so that the lists stay in proportion to the rows
 * that are left. That costs at most two looks at an address for each row that has gone.
 */
final class LeaseWeeder {
    /** The lists are counted only after so many rows have gone. */
    private static final int GONE_BETWEEN_LOOKS = 8192;

    private static final int ADDRESSES_PER_STEP = 4096;

    /** What finding a list costs, counted in addresses. */
    private static final int LIST_ADDRESSES = 4;

    /** Since the last round began. */
    private final AtomicLong gone = new AtomicLong();

    private volatile long nextLookAt = GONE_BETWEEN_LOOKS;

    // What is left of a round. Only the sole owner uses these.
    private final Deque<LeaseRowIndex> indexes = new ArrayDeque<>();
    private long[] names = {};
    private int next;

    /** Any thread may call it. */
    void noteGone(long rows) {
        gone.addAndGet(rows);
    }

    /** Any thread may ask. */
    boolean hasWork() {
        return gone.get() >= nextLookAt;
    }

    /** For the sole owner, whose allocator is the first. */
    void step(Allocator[] allocators, long listed) {
        if (indexes.isEmpty()) {
            beginIfDue(allocators, listed);
        }
        for (int work = 0; work < ADDRESSES_PER_STEP && !indexes.isEmpty(); ) {
            if (next < names.length) {
                work += LIST_ADDRESSES + indexes.getFirst().tidy(names[next++], allocators[0]);
            } else {
                indexes.removeFirst();
                turnToFirst();
            }
        }
    }

    private void beginIfDue(Allocator[] allocators, long listed) {
        if (2 * gone.get() < listed) {
            nextLookAt = gone.get() + GONE_BETWEEN_LOOKS;
        } else {
            gone.set(0);
            Arrays.stream(allocators).forEach(each -> indexes.add(each.leaseRows));
            turnToFirst();
        }
    }

    private void turnToFirst() {
        names = indexes.isEmpty() ? new long[0] : indexes.getFirst().names();
        next = 0;
        nextLookAt = indexes.isEmpty() ? GONE_BETWEEN_LOOKS : 0;
    }
}
