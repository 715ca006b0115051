package io.twinlog.server.transport;

import io.netty.channel.DefaultMaxMessagesRecvByteBufAllocator;
import java.util.function.IntSupplier;

/** Says how much to read from one connection at a time. It is little until the other end has said who it is. */
public final class ReadSizes extends DefaultMaxMessagesRecvByteBufAllocator {
    private static final int STRANGER_BYTES = 2 << 10;
    private static final int READS_PER_TURN = 16;

    private volatile IntSupplier size = () -> STRANGER_BYTES;

    public ReadSizes() {
        super(READS_PER_TURN);
    }

    public void follow(IntSupplier newSize) {
        size = newSize;
    }

    @Override
    public ExtendedHandle newHandle() {
        return new MaxMessageHandle() {
            private boolean wasLarge;

            @Override
            public void lastBytesRead(int bytes) {
                super.lastBytesRead(bytes);
                wasLarge = bytes > 0 ? bytes > KeptBuffers.MOST_SMALL_BYTES / 2 : wasLarge;
            }

            /** A small buffer comes from the thread's own stock, with no lock and no garbage. */
            @Override
            public int guess() {
                return wasLarge ? size.getAsInt() : Math.min(size.getAsInt(), KeptBuffers.MOST_SMALL_BYTES);
            }
        };
    }
}
