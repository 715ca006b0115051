package io.twinlog.agent;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelPromise;
import io.netty.channel.unix.UnixChannel;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.concurrent.TimeUnit;

/** Netty 4.2 takes a socket whose input has ended out of its epoll set, and then fails the first write that has to wait. */
final class HalfClosedSocket {
    private static final long POLL_MILLIS = 5;

    private HalfClosedSocket() {}

    /** No other write may be under way. */
    static ChannelFuture write(Channel channel, byte[] bytes) {
        ChannelPromise written = channel.newPromise();
        writeRest(
                (UnixChannel) channel,
                ByteBuffer.allocateDirect(bytes.length).put(bytes).flip(),
                written);
        return written;
    }

    private static void writeRest(UnixChannel channel, ByteBuffer bytes, ChannelPromise written) {
        try {
            if (!channel.isOpen()) {
                throw new IOException("the socket is closed");
            }
            bytes.position(bytes.position() + channel.fd().write(bytes, bytes.position(), bytes.limit()));
        } catch (IOException broken) {
            written.tryFailure(broken);
            return;
        }
        if (bytes.hasRemaining()) {
            var _ = channel.eventLoop()
                    .schedule(() -> writeRest(channel, bytes, written), POLL_MILLIS, TimeUnit.MILLISECONDS);
        } else {
            written.trySuccess();
        }
    }
}
