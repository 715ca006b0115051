package io.twinlog.storage.offheap;

import java.util.Arrays;

/**
 * The large blocks of a {@link ByteRing}, in the order of their use. Huge pages cost the loop no faults, and the kernel
 * frees them ten times as fast when the process is killed, which it does before it closes the sockets that start a
 * failover.
 */
final class Chunks {
    static final int BYTES = AddressSpace.CHUNK_BYTES;

    private final boolean huge;
    private int[] numbers = new int[4];
    private int count;

    /** @param huge false for a user that fills only the start of each chunk */
    Chunks(boolean huge) {
        this.huge = huge;
    }

    int count() {
        return count;
    }

    /** Takes the next chunk if need be. The first is of small pages, so that a user who needs little takes little. */
    long addressOf(int place) {
        if (place == count) {
            numbers = count == numbers.length ? Arrays.copyOf(numbers, 2 * count) : numbers;
            numbers[count] = huge && count > 0 ? ChunkSupply.SHARED.takeHuge() : ChunkSupply.SHARED.takeUntouched();
            count++;
        }
        return AddressSpace.startOf(numbers[place]);
    }

    /** Moves the first chunk to the end, to be used again. */
    void rotate() {
        int first = numbers[0];
        System.arraycopy(numbers, 1, numbers, 0, count - 1);
        numbers[count - 1] = first;
    }

    /** Gives back all but this many. */
    void keepFirst(int kept) {
        if (count > kept) {
            ChunkSupply.SHARED.giveBack(Arrays.copyOfRange(numbers, kept, count));
            count = kept;
        }
    }
}
