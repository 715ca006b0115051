package io.twinlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpRequestDecoder;
import io.netty.handler.codec.http.LastHttpContent;
import io.twinlog.transactions.admission.MemoryPool;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Netty's decoder, made to stop between messages and to pay for what it keeps. Pipelined requests thus wait as the bytes
 * that they came as, and mostly in the kernel.
 */
final class RequestDecoder extends HttpRequestDecoder {
    private static final int HEAD_BYTES = 16 << 10;
    private static final int CHUNK_BYTES = 64 << 10;
    private static final int HEAD_READ_BYTES = 2 << 10;
    /** With a small heap, Netty pools no larger buffer. */
    private static final int BODY_READ_BYTES = 16 << 10;
    /** A short header line takes many times its length once it is parsed. */
    private static final int HEADER_LINE_BYTES = 128;

    private final MemoryPool pool;
    private final MemoryPool.Account account;
    private @Nullable ChannelHandlerContext context;
    private boolean paused;
    private boolean inputEnded;
    private boolean inBody;
    private long headWeight;
    /** Netty keeps a buffer as long as the longest line so far. */
    private long heaviestHead;

    private long readAtNanos;
    private long bytesRead;

    RequestDecoder(MemoryPool pool) {
        super(new HttpDecoderConfig()
                .setMaxInitialLineLength(HEAD_BYTES)
                .setMaxHeaderSize(HEAD_BYTES)
                .setMaxChunkSize(CHUNK_BYTES));
        this.pool = pool;
        this.account = pool.newAccount();
    }

    /** What is read cannot be refused, so reads are small unless they belong to a body, which has its room already. */
    int readLimit() {
        return inBody && !paused ? BODY_READ_BYTES : HEAD_READ_BYTES;
    }

    /** When the last bytes came from the socket. */
    long readAtNanos() {
        return readAtNanos;
    }

    long bytesRead() {
        return bytesRead;
    }

    /** Whether it holds more than every connection may, and waits for the caller and not for the node. */
    boolean holdsMuch() {
        return !paused && account.heldBytes() > pool.grainBytes();
    }

    boolean isPaused() {
        return paused;
    }

    /** Whether more has come during a pause than one read brings, which happens when the other end closes. */
    boolean isFlooded() {
        return actualReadableBytes() > 2 * CHUNK_BYTES;
    }

    void pause() {
        paused = true;
    }

    /** Do not call this from within a read. */
    void resume() {
        paused = false;
        ChannelHandlerContext own = context;
        if (own != null && own.channel().isActive()) {
            if (actualReadableBytes() > 0) {
                take(own, Unpooled.EMPTY_BUFFER);
            }
            closeIfSpent(own);
        }
    }

    /** Runs the action, and resumes unless that has paused the decoder for reasons of its own. */
    void resumeAfter(Runnable action) {
        paused = false;
        action.run();
        if (!paused) {
            resume();
        }
    }

    /** The connection closes once every whole request has been answered. */
    void endInput() {
        inputEnded = true;
        if (context != null) {
            closeIfSpent(context);
        }
    }

    private void closeIfSpent(ChannelHandlerContext own) {
        if (inputEnded && !paused) {
            var _ = own.close();
        }
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    @Override
    public void channelRead(ChannelHandlerContext own, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        readAtNanos = System.nanoTime();
        bytesRead += bytes.readableBytes();
        take(own, bytes);
    }

    private void take(ChannelHandlerContext own, ByteBuf bytes) {
        try {
            super.channelRead(own, bytes);
        } catch (Exception e) {
            own.fireExceptionCaught(e);
        }
        if (!own.channel().isActive()) {
            return;
        }
        int unread = actualReadableBytes();
        long grown = heaviestHead + unread - account.heldBytes();
        account.add(grown);
        // Netty closes a connection that is read again after its input has ended.
        own.channel().config().setAutoRead(!inputEnded && (!paused || unread == 0));
        boolean excessive = heaviestHead > pool.grainBytes() || (!inBody && isFlooded());
        if (grown > 0 && excessive && !account.hasRoomFor(0)) {
            var _ = own.close();
        }
    }

    @Override
    protected void decode(ChannelHandlerContext own, ByteBuf in, List<Object> out) throws Exception {
        if (paused) {
            return;
        }
        int start = in.readerIndex();
        super.decode(own, in, out);
        if (!inBody) {
            headWeight += weighHead(in, start, in.readerIndex());
            heaviestHead = Math.max(heaviestHead, headWeight);
        }
        for (int i = 0; i < out.size(); i++) {
            if (out.get(i) instanceof HttpRequest) {
                inBody = true;
                headWeight = 0;
            }
            inBody &= !(out.get(i) instanceof LastHttpContent);
        }
    }

    private static long weighHead(ByteBuf in, int from, int to) {
        long weight = (long) to - from;
        for (int end = in.indexOf(from, to, (byte) '\n'); end >= 0; end = in.indexOf(end + 1, to, (byte) '\n')) {
            weight += HEADER_LINE_BYTES;
        }
        return weight;
    }

    /** Netty's would ask the socket for more whenever a read has brought no message. */
    @Override
    public void channelReadComplete(ChannelHandlerContext own) throws Exception {
        if (paused) {
            own.fireChannelReadComplete();
        } else {
            super.channelReadComplete(own);
        }
    }

    @Override
    public void channelInactive(ChannelHandlerContext own) throws Exception {
        paused = true;
        account.add(-account.heldBytes());
        super.channelInactive(own);
    }
}
