package io.twinlog.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.WriteBufferWaterMark;
import java.util.concurrent.TimeUnit;

/** Copies what one connection reads to another on the same thread, no faster than that one takes it. */
final class Splice extends ChannelInboundHandlerAdapter {
    static final int READ_BYTES = 16 << 10;

    private static final WriteBufferWaterMark UNSENT_BYTES = new WriteBufferWaterMark(READ_BYTES / 2, READ_BYTES);

    /** Only a connection whose other end has closed brings this much after reading was stopped. */
    private static final int MOST_UNSENT_BYTES = 4 * READ_BYTES;

    private static final long LAST_WORDS_SECONDS = 2;

    private final Channel other;

    Splice(Channel other) {
        this.other = other;
        other.config().setWriteBufferWaterMark(UNSENT_BYTES);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object bytes) {
        var _ = other.writeAndFlush(bytes, other.voidPromise());
        if (other.bytesBeforeWritable() > MOST_UNSENT_BYTES) {
            Sockets.close(other);
        } else if (!other.isWritable()) {
            context.channel().config().setAutoRead(false);
        }
    }

    @Override
    public void channelWritabilityChanged(ChannelHandlerContext context) {
        if (context.channel().isWritable()) {
            other.config().setAutoRead(true);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        other.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
        var _ = other.eventLoop().schedule(() -> Sockets.close(other), LAST_WORDS_SECONDS, TimeUnit.SECONDS);
    }
}
