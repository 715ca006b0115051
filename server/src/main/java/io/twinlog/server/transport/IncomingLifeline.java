package io.twinlog.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.twinlog.ports.LifelineEnd;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.wire.Wire;

/**
 * One connection of another node's lifeline to this one; see {@link LifelineEnd}. It moves to the loop before it is
 * answered. So when a node is closed inside a JVM that lives on, the loop's end closes it just as the kernel would, and
 * only after the node has run for the last time.
 */
final class IncomingLifeline extends FrameReader {
    private static final int RESET_ON_CLOSE = 0;
    private static final int CLOSE_IN_GOOD_ORDER = -1;

    private final long process;
    private final Loop loop;
    private final Runnable onOpen;
    private boolean greeted;

    IncomingLifeline(Channel channel, long process, Loop loop, Runnable onOpen) {
        super(channel);
        this.process = process;
        this.loop = loop;
        this.onOpen = onOpen;
    }

    @Override
    protected boolean admit(int frameLength) {
        if (greeted) {
            throw new MalformedException("a node sent a message on a lifeline");
        }
        Wire.checkFrameLength(frameLength, LifelineHello.MAX_BYTES);
        return true;
    }

    @Override
    protected void onFrame(byte[] frame) {
        greeted = true;
        LifelineHello hello = LifelineHello.decode(frame);
        if (hello.process() != process) {
            Sockets.close(channel);
            return;
        }
        onOpen.run();
        Sockets.keepIdle(channel);
        channel.pipeline().addFirst(new ResetWhileAlive());
        Sockets.move(channel, loop.events(), () -> {
            channel.config().setOption(ChannelOption.SO_LINGER, hello.first() ? CLOSE_IN_GOOD_ORDER : RESET_ON_CLOSE);
            byte[] answer = hello.answer(channel.remoteAddress(), channel.localAddress());
            var _ = channel.writeAndFlush(Unpooled.wrappedBuffer(LifelineHello.framed(answer)));
        });
    }

    /** Turns every close by the living node into a reset. The loop's end does not pass through the pipeline. */
    private static final class ResetWhileAlive extends ChannelDuplexHandler {
        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                close(context, context.newPromise());
            }
        }

        @Override
        public void close(ChannelHandlerContext context, ChannelPromise promise) {
            if (context.channel().isOpen()) {
                context.channel().config().setOption(ChannelOption.SO_LINGER, RESET_ON_CLOSE);
            }
            var _ = context.close(promise);
        }
    }
}
