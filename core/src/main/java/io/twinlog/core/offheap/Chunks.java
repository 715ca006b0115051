package io.twinlog.core.offheap;

import java.lang.foreign.MemorySegment;
import org.agrona.collections.IntArrayList;

/**
 * The large blocks of a {@link ByteRing}. Huge pages cost the loop no faults, and the kernel frees them ten
 * times as fast when the process is killed, which it does before it closes the sockets that start a failover.
 */
final class Chunks implements AutoCloseable {
    static final int BYTES = AddressSpace.CHUNK_BYTES;

    private final IntArrayList taken = new IntArrayList();

    /** The first is of small pages, so that a user who needs little takes little. None may be used after closing. */
    MemorySegment take() {
        int chunk = taken.isEmpty() ? ChunkSupply.SHARED.takeUntouched() : ChunkSupply.SHARED.takeHuge();
        taken.addInt(chunk);
        return MemorySegment.ofAddress(AddressSpace.BASE + AddressSpace.startOf(chunk))
                .reinterpret(BYTES);
    }

    @Override
    public void close() {
        if (!taken.isEmpty()) {
            ChunkSupply.SHARED.giveBack(taken.toIntArray());
            taken.clear();
        }
    }
}
