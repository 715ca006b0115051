package io.twinlog.server.transport;

import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.ssl.SslHandler;
import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.LifelineEnd.Close;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.security.Tls;
import java.util.Arrays;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** The watching end of a lifeline; see {@link LifelineEnd}. Everything here runs on the one thread that it is given. */
final class Lifeline {
    /** Long enough for a first TLS handshake between two JVMs that have just started. */
    private static final long OPENING_MILLIS = 5000;
    /**
     * Two connections that end within this time count as ending together, as they do when a process dies. It is also
     * the pause before another attempt.
     */
    private static final long TOGETHER_MILLIS = 1000;

    private final EventLoop thread;
    private final Consumer<LifelineEnd> onEnded;
    private final Strand first;
    private final Strand second;
    private boolean over;

    /** @param onEnded is called once, also if the lifeline could not be made */
    Lifeline(long process, EventLoop thread, Consumer<LifelineEnd> onEnded) {
        this.thread = thread;
        this.onEnded = onEnded;
        this.first = new Strand(new LifelineHello(process, true));
        this.second = new Strand(new LifelineHello(process, false));
    }

    /** Any thread may call this. */
    void open(String address, Dialer dialer) {
        first.dial(address, dialer);
        second.dial(address, dialer);
        after(OPENING_MILLIS, () -> {
            if (!first.answered || !second.answered) {
                end();
            }
        });
    }

    /** Any thread may call this. */
    void close() {
        after(0, this::end);
    }

    private void after(long millis, Runnable action) {
        if (!thread.isShuttingDown()) {
            var _ = thread.schedule(action, millis, TimeUnit.MILLISECONDS);
        }
    }

    private void end() {
        if (!over) {
            over = true;
            onEnded.accept(new LifelineEnd(first.direct && second.direct, first.close, second.close));
            first.hangUp();
            second.hangUp();
        }
    }

    /** One of the two connections. It stands ahead of TLS in the pipeline, to see how TCP itself ends. */
    private final class Strand extends ChannelInboundHandlerAdapter {
        private final LifelineHello hello;
        private @Nullable Channel channel;
        private boolean answered;
        private boolean direct;
        private Close close = Close.NONE;

        Strand(LifelineHello hello) {
            this.hello = hello;
        }

        void dial(String address, Dialer dialer) {
            dialer.dial(address, thread, this::takeOver, result -> {
                if (result != Dialer.Result.ACCEPTED) {
                    after(TOGETHER_MILLIS, Lifeline.this::end);
                }
            });
        }

        private AnswerReader takeOver(Channel dialed) {
            channel = dialed;
            Sockets.keepIdle(dialed);
            dialed.pipeline().addFirst(this);
            return new AnswerReader(dialed);
        }

        void hangUp() {
            if (channel != null) {
                Sockets.close(channel);
            }
        }

        @Override
        public void channelActive(ChannelHandlerContext context) {
            context.fireChannelActive();
            if (over) {
                hangUp();
            } else {
                var _ = context.channel().writeAndFlush(Unpooled.wrappedBuffer(hello.encode()));
            }
        }

        /** Netty reports a failed read first, and then the end of the input, which on its own is a FIN. */
        @Override
        public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
            ended(Close.ABRUPT);
        }

        @Override
        public void userEventTriggered(ChannelHandlerContext context, Object event) {
            if (event instanceof ChannelInputShutdownEvent) {
                ended(Close.ORDERLY);
            }
        }

        /** If nothing came before this, it was our side that closed the connection, which shows nothing. */
        @Override
        public void channelInactive(ChannelHandlerContext context) {
            if (close == Close.NONE) {
                direct = false;
                ended(Close.ABRUPT);
            }
            context.fireChannelInactive();
        }

        private void ended(Close how) {
            if (close == Close.NONE) {
                close = how;
                boolean both = first.close != Close.NONE && second.close != Close.NONE;
                after(both && answered ? 0 : TOGETHER_MILLIS, Lifeline.this::end);
            }
        }

        private final class AnswerReader extends FrameReader {
            AnswerReader(Channel dialed) {
                super(dialed);
            }

            @Override
            protected boolean admit(int frameLength) {
                Wire.checkFrameLength(frameLength, LifelineHello.MAX_BYTES);
                return true;
            }

            @Override
            protected void onFrame(byte[] frame) {
                SslHandler tls = channel.pipeline().get(SslHandler.class);
                if (answered || (tls != null && !Tls.isNode(tls.engine().getSession()))) {
                    throw new MalformedException("it did not answer a lifeline as a node does");
                }
                answered = true;
                direct = Arrays.equals(frame, hello.answer(channel.localAddress(), channel.remoteAddress()));
            }
        }
    }
}
