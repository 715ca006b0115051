package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoop;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.security.Tls;
import io.twinlog.transactions.admission.Allowance;
import io.twinlog.transactions.admission.HeapBudget;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** The sockets from the node's own clients to other nodes. Their number is limited, and their replies are budgeted. */
public final class SeatLinks implements AutoCloseable {
    /** A long request goes in parts, so that its progress shows that the other node is not silent. */
    private static final int PART_BYTES = 256 << 10;

    private final Dialer dialer;
    private final Semaphore sockets;
    private final HeapBudget.Http budget;
    private final LongPredicate heapHasRoom;

    public SeatLinks(@Nullable Tls tls, int mostSockets, HeapBudget.Http budget, LongPredicate heapHasRoom) {
        this.heapHasRoom = heapHasRoom;
        this.dialer = new Dialer(tls);
        this.sockets = new Semaphore(mostSockets);
        this.budget = budget;
    }

    /** Call this on the client's thread, which then serves the socket too. */
    public Link connect(String address, int magic, EventLoop thread, Link.Listener listener) {
        SeatLink link = new SeatLink(magic, thread, listener);
        if (sockets.tryAcquire()) {
            dialer.dial(address, thread, link::readerFor, link::onDialled);
        } else {
            thread.execute(() -> link.fail("this node has no more open files for its own clients"));
        }
        return link;
    }

    @Override
    public void close() {
        dialer.close();
    }

    private final class SeatLink extends BatchingLink {
        private final int magic;
        private volatile @Nullable Channel channel;
        private boolean connected;
        private String trouble = "the node closed the connection";

        SeatLink(int magic, EventLoop thread, Listener listener) {
            super(thread, listener);
            this.magic = magic;
        }

        Reader readerFor(Channel opened) {
            channel = opened;
            // A close must not drop the client's goodbye.
            opened.config().setOption(ChannelOption.SO_LINGER, -1);
            opened.closeFuture().addListener(_ -> sockets.release());
            return new Reader(opened);
        }

        /** Any thread may call this. */
        void onDialled(Dialer.Result result) {
            if (channel == null) {
                sockets.release();
            }
            if (result != Dialer.Result.ACCEPTED && !thread.isShuttingDown()) {
                thread.execute(() -> fail(
                        switch (result) {
                            case REFUSED -> "connection refused";
                            case UNKNOWN_HOST -> "its host name does not resolve";
                            default -> "no connection";
                        }));
            }
        }

        @Override
        protected boolean transmit(ByteSink frames) {
            Channel socket = channel;
            if (!connected || socket == null) {
                return false;
            }
            for (int done = 0; done < frames.size(); done += PART_BYTES) {
                int part = Math.min(PART_BYTES, frames.size() - done);
                var bytes = socket.alloc().ioBuffer(part).writeBytes(frames.array(), done, part);
                var _ = socket.write(
                        bytes,
                        part < PART_BYTES
                                ? socket.voidPromise()
                                : socket.newPromise().addListener(_ -> onMoved()));
            }
            socket.flush();
            return true;
        }

        private void onMoved() {
            if (!isClosed()) {
                listener.onProgress();
            }
        }

        @Override
        protected void disconnect() {
            Channel socket = channel;
            if (socket != null) {
                Sockets.close(socket);
            }
        }

        private final class Reader extends FrameReader {
            private final Allowance room = new Allowance(budget.results(), budget.largeReply(), heapHasRoom);

            Reader(Channel channel) {
                super(channel);
            }

            @Override
            public void channelActive(ChannelHandlerContext context) {
                connected = true;
                var _ = context.writeAndFlush(
                        context.alloc().ioBuffer(Integer.BYTES).writeInt(magic));
                flush();
                if (isClosed()) {
                    disconnect();
                }
            }

            @Override
            public void channelRead(ChannelHandlerContext context, Object message) {
                super.channelRead(context, message);
                if (room.isLarge()) {
                    onMoved();
                }
            }

            @Override
            protected boolean admit(int frameLength) {
                if (room.cover(Wire.checkFrameLength(frameLength, Wire.REPLY_FRAME_BYTES))) {
                    return true;
                }
                onMoved();
                var _ = thread.schedule(this::resume, 1, TimeUnit.MILLISECONDS);
                return false;
            }

            @Override
            protected void onFrame(byte[] frame) {
                room.release();
                deliver(new ByteSource(frame));
            }

            @Override
            public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
                trouble = Tls.reason(cause);
                context.fireExceptionCaught(cause);
            }

            @Override
            public void channelInactive(ChannelHandlerContext context) {
                room.release();
                fail(trouble);
            }
        }
    }
}
