package io.twinlog.server.transport;

import io.netty.buffer.AbstractByteBufAllocator;
import io.netty.buffer.ByteBuf;
import io.netty.buffer.PooledByteBufAllocator;
import io.netty.buffer.UnpooledDirectByteBuf;
import java.util.ArrayDeque;
import java.util.Iterator;

/**
 * The buffers of all of a node's sockets. Netty's pool keeps small ones with each thread. For a large one it may get a
 * whole chunk from the system, zero it and give it back, every time, depending on what else happens to be in use. So here
 * large buffers are kept too. All threads share them, so that what is kept does not grow with the number of cores.
 */
public final class KeptBuffers extends AbstractByteBufAllocator {
    public static final KeptBuffers SHARED = new KeptBuffers();

    static final int MOST_SMALL_BYTES = 32 << 10;
    private static final int MOST_LARGE_BYTES = 2 << 20;
    private static final int MOST_KEPT_BYTES = 8 << 20;

    /** One arena on the heap and four off it, with chunks of 1 MiB. Netty's own choice keeps about 60 MiB more. */
    final PooledByteBufAllocator pool = new PooledByteBufAllocator(true, 1, 4, 8 << 10, 7, 32, 4, false);

    /** The free large blocks. The latest comes first, since it may still be in a processor's cache. */
    private final ArrayDeque<ByteBuf> shelf = new ArrayDeque<>();

    private int keptBytes;

    private KeptBuffers() {
        super(true);
    }

    @Override
    protected ByteBuf newDirectBuffer(int capacity, int maxCapacity) {
        if (capacity <= MOST_SMALL_BYTES || capacity > MOST_LARGE_BYTES) {
            return pool.directBuffer(capacity, maxCapacity);
        }
        ByteBuf block = take(Integer.highestOneBit(capacity - 1) << 1);
        return new UnpooledDirectByteBuf(this, block.nioBuffer(0, capacity), maxCapacity) {
            @Override
            protected void deallocate() {
                super.deallocate();
                putBack(block);
            }
        }.clear();
    }

    @Override
    protected ByteBuf newHeapBuffer(int capacity, int maxCapacity) {
        return pool.heapBuffer(capacity, maxCapacity);
    }

    @Override
    public boolean isDirectBufferPooled() {
        return true;
    }

    private synchronized ByteBuf take(int bytes) {
        for (Iterator<ByteBuf> each = shelf.iterator(); each.hasNext(); ) {
            ByteBuf block = each.next();
            if (block.capacity() == bytes) {
                each.remove();
                keptBytes -= bytes;
                return block;
            }
        }
        return pool.directBuffer(bytes, bytes);
    }

    private synchronized void putBack(ByteBuf block) {
        shelf.addFirst(block);
        keptBytes += block.capacity();
        while (keptBytes > MOST_KEPT_BYTES) {
            ByteBuf oldest = shelf.removeLast();
            keptBytes -= oldest.capacity();
            oldest.release();
        }
    }
}
