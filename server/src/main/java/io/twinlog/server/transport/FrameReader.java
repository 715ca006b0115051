package io.twinlog.server.transport;

import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayDeque;
import org.jspecify.annotations.Nullable;

/**
 * Reads frames of a four-byte length and a body, each straight into an array of its own. Netty's own decoders copy a
 * large frame twice, and go on reading from a connection that should wait.
 */
abstract class FrameReader extends ChannelInboundHandlerAdapter {
    /**
     * Far more than the read that is under way when a pause begins. Only a connection whose other end has closed brings
     * more: epoll then reads all that the kernel holds, pause or not, and closes it.
     */
    static final int MAX_BYTES_WHILE_PAUSED = 1 << 20;

    protected final Channel channel;

    private final ArrayDeque<ByteBuf> unread = new ArrayDeque<>();
    private int length;
    private int lengthBytesRead;
    private byte @Nullable [] body;
    private int bodyBytesRead;
    private boolean paused;
    private int bytesWhilePaused;

    FrameReader(Channel channel) {
        this.channel = channel;
    }

    /** Whether there is room for a frame. If not, reading stops, and after {@link #resume} this is asked again. */
    protected abstract boolean admit(int frameLength);

    protected abstract void onFrame(byte[] frame);

    /** Where an admitted frame is read to, from the start. Whoever returns a longer array must remember the length. */
    protected byte[] arrayFor(int frameLength) {
        return new byte[frameLength];
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        unread.add(bytes);
        if (paused) {
            bytesWhilePaused += bytes.readableBytes();
        }
        if (bytesWhilePaused > MAX_BYTES_WHILE_PAUSED) {
            Sockets.close(channel);
            releaseUnread();
        }
        drain();
    }

    protected final void resume() {
        if (paused) {
            paused = false;
            bytesWhilePaused = 0;
            try {
                drain();
            } catch (RuntimeException e) {
                channel.pipeline().fireExceptionCaught(e);
            }
            channel.config().setAutoRead(!paused);
        }
    }

    private void drain() {
        while (!paused && channel.isOpen()) {
            if (body == null && lengthBytesRead == Wire.LENGTH_BYTES) {
                startFrame();
            } else if (body != null && bodyBytesRead == length) {
                byte[] frame = body;
                body = null;
                length = lengthBytesRead = bodyBytesRead = 0;
                onFrame(frame);
            } else if (unread.isEmpty()) {
                return;
            } else {
                take(unread.getFirst());
            }
        }
    }

    private void startFrame() {
        if (admit(length)) {
            body = arrayFor(length);
        } else {
            paused = true;
            channel.config().setAutoRead(false);
        }
    }

    private void take(ByteBuf bytes) {
        if (body != null) {
            int count = Math.min(bytes.readableBytes(), length - bodyBytesRead);
            bytes.readBytes(body, bodyBytesRead, count);
            bodyBytesRead += count;
        } else if (bytes.isReadable()) {
            length = length << Byte.SIZE | bytes.readUnsignedByte();
            lengthBytesRead++;
        }
        if (!bytes.isReadable()) {
            unread.removeFirst().release();
        }
    }

    @Override
    public void handlerRemoved(ChannelHandlerContext context) {
        releaseUnread();
    }

    private void releaseUnread() {
        unread.forEach(ByteBuf::release);
        unread.clear();
    }
}
