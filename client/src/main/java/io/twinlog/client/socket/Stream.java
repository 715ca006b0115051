package io.twinlog.client.socket;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.SocketChannel;

/** A connected socket that never blocks, plain or encrypted. */
interface Stream {
    /** Returns the number of bytes read, or -1 at the end. The buffer has room for at least 64 KiB. */
    int read(ByteBuffer into) throws IOException;

    /** Takes what it can. Returns true if it must wait for the socket to have room. */
    boolean write(ByteBuffer from) throws IOException;

    /** Whether a read may yield more although the socket has nothing. */
    boolean hasBufferedInput();

    record Plain(SocketChannel channel) implements Stream {
        /** The JDK copies all of a heap buffer for each write, however little of it the socket takes. */
        private static final int LONGEST_WRITE = 256 << 10;

        @Override
        public int read(ByteBuffer into) throws IOException {
            return channel.read(into);
        }

        @Override
        public boolean write(ByteBuffer from) throws IOException {
            int end = from.limit();
            while (from.position() < end) {
                channel.write(from.limit(Math.min(end, from.position() + LONGEST_WRITE)));
                boolean full = from.hasRemaining();
                from.limit(end);
                if (full) {
                    return true;
                }
            }
            return false;
        }

        @Override
        public boolean hasBufferedInput() {
            return false;
        }
    }
}
