package io.twinlog.server.memory;

import java.lang.foreign.MemorySegment;
import org.agrona.collections.IntArrayList;

/**
 * Large blocks for other users of memory off the heap. Huge pages cost the loop no faults, and the kernel frees them ten
 * times as fast when the process is killed, which it does before it closes the sockets that start a failover.
 */
public final class Chunks implements AutoCloseable {
    public static final int BYTES = AddressSpace.CHUNK_BYTES;

    private final IntArrayList taken = new IntArrayList();

    /** The first is of small pages, so that a user who needs little takes little. None may be used after closing. */
    public MemorySegment take() {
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
