package io.twinlog.agent;

import com.fasterxml.jackson.core.JsonGenerator;
import io.netty.buffer.Unpooled;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.twinlog.server.json.Json;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;

/** Writes one JSON object a line, on its channel's thread. The lines of one turn of that thread leave together. */
final class LineWriter {
    private final Channel channel;
    private final ByteArrayOutputStream unsent = new ByteArrayOutputStream();
    private final JsonGenerator json;
    private boolean isFlushDue;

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
        if (!isFlushDue) {
            isFlushDue = true;
            channel.eventLoop().execute(() -> {
                var _ = flush();
            });
        }
    }

    ChannelFuture flush() {
        byte[] lines = unsent.toByteArray();
        unsent.reset();
        isFlushDue = false;
        return channel.writeAndFlush(Unpooled.wrappedBuffer(lines));
    }
}
