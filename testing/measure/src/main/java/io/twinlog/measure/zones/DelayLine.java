package io.twinlog.measure.zones;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.ChannelOption;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongUnaryOperator;
import org.HdrHistogram.Recorder;
import org.jspecify.annotations.Nullable;

/** One direction of a relayed connection. It reads from its own channel, and writes each piece to the other when it is due. */
final class DelayLine extends ChannelInboundHandlerAdapter {
    /** As much as Linux lets a connection have unacknowledged. Past it, the sender has to wait. */
    private static final int WINDOW_BYTES = 4 << 20;

    /** @param bytes null for the end of the stream */
    private record Piece(@Nullable ByteBuf bytes, long due) {}

    private final Channel out;
    private final LongUnaryOperator arrivalOfBytes;
    private final Recorder lateNanos;
    private final Queue<Piece> pieces = new ArrayDeque<>();
    private long lastDue = System.nanoTime();
    private long heldBytes;
    private boolean wasReset;

    DelayLine(Channel out, LongUnaryOperator arrivalOfBytes, Recorder lateNanos) {
        this.out = out;
        this.arrivalOfBytes = arrivalOfBytes;
        this.lateNanos = lateNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
        ByteBuf bytes = (ByteBuf) message;
        hold(context.channel(), bytes.readableBytes());
        add(context.channel(), bytes, bytes.readableBytes());
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
        wasReset = true;
        var _ = context.close();
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
        add(context.channel(), null, 0);
    }

    private void hold(Channel in, int moreBytes) {
        heldBytes += moreBytes;
        in.config().setAutoRead(heldBytes < WINDOW_BYTES);
    }

    private void add(Channel in, @Nullable ByteBuf bytes, int size) {
        lastDue += Math.max(0, arrivalOfBytes.applyAsLong(size) - lastDue);
        pieces.add(new Piece(bytes, lastDue));
        if (pieces.size() == 1) {
            awaitFirst(in);
        }
    }

    private void awaitFirst(Channel in) {
        if (!in.eventLoop().isShuttingDown()) {
            var _ = in.eventLoop()
                    .schedule(() -> passOn(in), pieces.element().due - System.nanoTime(), TimeUnit.NANOSECONDS);
        }
    }

    private void passOn(Channel in) {
        long now = System.nanoTime();
        while (!pieces.isEmpty() && now - pieces.element().due >= 0) {
            Piece piece = pieces.remove();
            if (piece.bytes == null) {
                out.write(Unpooled.EMPTY_BUFFER).addListener(_ -> close(out, wasReset));
            } else {
                int size = piece.bytes.readableBytes();
                lateNanos.recordValue(now - piece.due);
                out.write(piece.bytes).addListener(_ -> hold(in, -size));
            }
        }
        out.flush();
        if (!pieces.isEmpty()) {
            awaitFirst(in);
        }
    }

    static void close(Channel channel, boolean reset) {
        if (reset && channel.isOpen()) {
            channel.config().setOption(ChannelOption.SO_LINGER, 0);
        }
        var _ = channel.close();
    }
}
