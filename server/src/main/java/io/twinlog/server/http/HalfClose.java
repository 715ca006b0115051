package io.twinlog.server.http;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.Objects;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Tells a caller that has gone from one that has only finished sending. TCP shows both in the same way until something
 * is written, which the host of a caller that has gone answers with a reset. Every answer begins with the same letters,
 * so the first two are sent ahead, a moment apart. If the second cannot be written, the connection closes.
 */
final class HalfClose extends ChannelDuplexHandler {
    private static final String ANSWER_START = "HT";
    private static final long ROUND_TRIP_MILLIS = 100;

    private Runnable onInputEnded = () -> {};
    private @Nullable ChannelHandlerContext context;
    private boolean inDoubt;
    private int sentAhead;
    private long writes;

    void onInputEnded(Runnable listener) {
        onInputEnded = listener;
    }

    /**
     * Runs the task, at once unless the caller may have gone. Call it only while no answer is partly written. The task
     * never runs if the connection closes or an answer is written first.
     */
    void ifCallerWaits(Runnable task) {
        ChannelHandlerContext own = Objects.requireNonNull(context);
        if (!inDoubt) {
            task.run();
            return;
        }
        long writesBefore = writes;
        sendAhead(own, () -> {
            Runnable second = () -> {
                if (writes == writesBefore) {
                    sendAhead(own, () -> {
                        inDoubt = false;
                        task.run();
                    });
                }
            };
            var _ = own.executor().schedule(second, ROUND_TRIP_MILLIS, TimeUnit.MILLISECONDS);
        });
    }

    private void sendAhead(ChannelHandlerContext own, Runnable then) {
        own.writeAndFlush(own.alloc().ioBuffer(1).writeByte(ANSWER_START.charAt(sentAhead++)))
                .addListener(ChannelFutureListener.CLOSE_ON_FAILURE)
                .addListener(written -> {
                    if (written.isSuccess()) {
                        then.run();
                    }
                });
    }

    @Override
    public void handlerAdded(ChannelHandlerContext added) {
        context = added;
    }

    /** The event stops here, because it would make the decoder drop the requests that wait in it. */
    @Override
    public void userEventTriggered(ChannelHandlerContext own, Object event) {
        if (event instanceof ChannelInputShutdownEvent) {
            inDoubt = true;
            onInputEnded.run();
        } else {
            own.fireUserEventTriggered(event);
        }
    }

    @Override
    public void write(ChannelHandlerContext own, Object message, ChannelPromise promise) {
        writes++;
        var _ = own.write(((ByteBuf) message).skipBytes(sentAhead), promise);
        sentAhead = 0;
    }
}
