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
    protected final Channel channel;

    private final ArrayDeque<ByteBuf> unread = new ArrayDeque<>();
    private int length;
    private int lengthBytesRead;
    private byte @Nullable [] body;
    private int bodyBytesRead;
    private boolean paused;

    FrameReader(Channel channel) {
        this.channel = channel;
    }

    /** Whether there is room for a frame. If not, reading stops, and after {@link #resume} this is asked again. */
    protected abstract boolean admit(int frameLength);

    protected abstract void onFrame(byte[] frame);

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        unread.add((ByteBuf) message);
        drain();
    }

    protected final void resume() {
        if (paused) {
            paused = false;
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
            body = new byte[length];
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
        unread.forEach(ByteBuf::release);
        unread.clear();
    }
}
