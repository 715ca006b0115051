package io.twinlog.agent;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.channel.socket.DuplexChannel;
import io.twinlog.server.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Queue;
import org.slf4j.LoggerFactory;

/** Writes one JSON object a line, on its channel's thread. The lines of one turn of that thread leave together. */
final class LineWriter {
    /** Long lines are written this much at a time, so a short one is never far behind. */
    private static final int WINDOW_BYTES = 1 << 20;

    /** An adapter that leaves more unread is cut off. */
    private static final int MOST_UNREAD_BYTES = 256 << 20;

    private final Queue<Runnable> longAnswers = new ArrayDeque<>();
    private final Queue<Runnable> longEvents = new ArrayDeque<>();
    private final Channel channel;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private final JsonGenerator json;
    private boolean isFlushDue;
    private long unreadBytes;
    private boolean isLast;

    LineWriter(Channel channel) {
        this.channel = channel;

        try {
            json = Json.generator(unsent).setRootValueSeparator(null);
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
    }

    void write(Json.Output fields) {
        try {
            Json.object(fields).writeTo(json);
            json.writeRaw('\n');
            json.flush();
        } catch (IOException impossible) {
            throw new UncheckedIOException(impossible);
        }
        flushSoon();
    }

    /** Runs a task that writes one long answer, once the adapter has room for it. Until then the line takes no memory. */
    void answerWhenRead(Runnable writer) {
        longAnswers.add(writer);
        flushSoon();
    }

    /** The same for an event. */
    void tellWhenRead(Runnable writer) {
        longEvents.add(writer);
        flushSoon();
    }

    int waitingAnswers() {
        return longAnswers.size();
    }

    private void flushSoon() {
        if (!isFlushDue) {
            isFlushDue = true;
            channel.eventLoop().execute(this::takeTurn);
        }
    }

    private void takeTurn() {
        try {
            while (canGoOn() && unsent.size() < WINDOW_BYTES) {
                runNext(longAnswers);
                runNext(longEvents);
            }
            flush();
        } catch (RuntimeException | Error failure) {
            channel.pipeline().fireExceptionCaught(failure);
        }
        if (unreadBytes + unsent.size() > MOST_UNREAD_BYTES) {
            LoggerFactory.getLogger(LineWriter.class)
                    .warn("An adapter has left {} MiB unread, so its socket is closed", MOST_UNREAD_BYTES >> 20);
            var _ = channel.close();
        } else if (canGoOn()) {
            flushSoon();
        }
    }

    private boolean canGoOn() {
        return channel.isActive() && unreadBytes == 0 && !(longAnswers.isEmpty() && longEvents.isEmpty());
    }

    private static void runNext(Queue<Runnable> writers) {
        if (!writers.isEmpty()) {
            writers.remove().run();
        }
    }

    void closeWhenWritten() {
        isLast = true;
        flushSoon();
    }

    /** One write is under way at a time, and takes all that has gathered. */
    private void flush() {
        isFlushDue = false;
        if (unreadBytes > 0) {
            return;
        } else if (unsent.size() == 0) {
            if (isLast) {
                var _ = channel.close();
            }
            return;
        }
        byte[] lines = unsent.toByteArray();
        unsent.reset();
        unreadBytes = lines.length;
        ChannelFuture written = ((DuplexChannel) channel).isInputShutdown()
                ? HalfClosedSocket.write(channel, lines)
                : channel.writeAndFlush(Unpooled.wrappedBuffer(lines));
        var _ = written.addListener(ChannelFutureListener.FIRE_EXCEPTION_ON_FAILURE)
                .addListener(_ -> {
                    unreadBytes = 0;
                    flushSoon();
                });
    }
}
