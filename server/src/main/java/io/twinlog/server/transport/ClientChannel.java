package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufUtil;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoop;
import io.netty.channel.WriteBufferWaterMark;
import io.twinlog.node.sessions.Session;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Outlet;
import io.twinlog.protocol.MalformedException;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Joins a client's socket to its {@link Session}. The socket moves to its worker, and from then on with it. */
final class ClientChannel extends ChannelInboundHandlerAdapter implements Outlet {
    /** Netty counts a buffer as unsent until all of it has gone, so a large reply is cut up to show its progress. */
    private static final int CHUNK_BYTES = 128 << 10;

    private static final int PIECE_BYTES = 8 << 10;
    private static final long LAST_WORDS_SECONDS = 2;

    private final Channel channel;
    private final WorkerSlot post;
    private final String address;

    /** What was read before the move. It is on the heap, since a node that stops may never end the move. */
    private final List<byte[]> early = new ArrayList<>(1);

    private @Nullable Session session;
    private boolean closing;

    /** What the session has written, and the socket has not yet been given. */
    private long deferredBytes;

    ClientChannel(Channel channel, WorkerSlot post) {
        this.channel = channel;
        this.post = post;
        this.address = Sockets.remoteAddressOf(channel);
    }

    /** Call this once the handler is in the pipeline. */
    void moveToWorker(Authenticator authenticator, ReadSizes sizes) {
        channel.config().setAutoRead(false);
        Sockets.limitUnsent(channel);
        // The session decides when too much is unsent, and learns how much that is from the distance to this mark.
        channel.config().setWriteBufferWaterMark(new WriteBufferWaterMark(0, Integer.MAX_VALUE));
        post.expect(channel);
        EventLoop acceptor = channel.eventLoop();
        channel.deregister().addListener(_ -> acceptor.execute(() -> post.execute(() -> open(authenticator, sizes))));
    }

    private void open(Authenticator authenticator, ReadSizes sizes) {
        if (!post.adopt(channel)) {
            return;
        }
        Session opened = post.worker().open(this, authenticator);
        session = opened;
        sizes.follow(opened::readLimit);
        // This runs as a task, since a write may close the channel in the middle of the worker's pass.
        channel.closeFuture().addListener(_ -> post.execute(opened::onClosed));
        channel.config().setAutoRead(true);
        List<byte[]> before = List.copyOf(early);
        early.clear();
        before.forEach(bytes -> deliver(opened, Unpooled.wrappedBuffer(bytes)));
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        if (session == null) {
            early.add(ByteBufUtil.getBytes(bytes));
            bytes.release();
        } else {
            deliver(session, bytes);
        }
    }

    private void deliver(Session to, ByteBuf bytes) {
        // A closing socket stays behind when its worker moves on.
        if (!closing) {
            post.deliver(() -> to.receive(bytes.nioBuffer()));
        }
        bytes.release();
    }

    @Override
    public String address() {
        return address;
    }

    @Override
    public void write(byte[] bytes, int offset, int length) {
        for (int done = 0; done < length; done += CHUNK_BYTES) {
            int part = Math.min(CHUNK_BYTES, length - done);
            ByteBuf copy = channel.alloc().ioBuffer(part).writeBytes(bytes, offset + done, part);
            deferredBytes += part;
            post.onSockets(copy, () -> {
                deferredBytes -= part;
                var _ = channel.write(copy, channel.voidPromise());
            });
        }
    }

    @Override
    public void flush() {
        post.onSockets(channel::flush);
    }

    @Override
    public long unsentBytes() {
        return channel.isActive()
                ? deferredBytes + Math.max(0, Integer.MAX_VALUE - channel.bytesBeforeUnwritable())
                : 0;
    }

    @Override
    public int pieceBytes() {
        return PIECE_BYTES;
    }

    @Override
    public void setReading(boolean reading) {
        post.onSockets(() -> channel.config().setAutoRead(reading));
    }

    @Override
    public void onMalformed(MalformedException problem) {
        post.onSockets(() -> channel.pipeline().fireExceptionCaught(problem));
    }

    @Override
    public void close(boolean gently) {
        post.onSockets(() -> closeNow(gently));
    }

    private void closeNow(boolean gently) {
        closing = true;
        post.forget(channel);
        channel.flush();
        // A closed session is charged nothing, so only a little may wait for a client that is slow to read it.
        if (gently && unsentBytes() < CHUNK_BYTES) {
            channel.writeAndFlush(Unpooled.EMPTY_BUFFER).addListener(ChannelFutureListener.CLOSE);
            var _ = channel.eventLoop().schedule(() -> Sockets.close(channel), LAST_WORDS_SECONDS, TimeUnit.SECONDS);
        } else if (unsentBytes() > 0) {
            Sockets.reset(channel);
        } else {
            Sockets.close(channel);
        }
    }
}
