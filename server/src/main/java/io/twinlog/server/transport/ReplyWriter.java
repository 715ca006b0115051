package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelFutureListener;
import io.netty.util.concurrent.FastThreadLocal;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.wire.FrameWriter;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** Encodes replies and writes them, on the connection's I/O thread. */
final class ReplyWriter {
    private static final int CHUNK_BYTES = 256 << 10;
    private static final int REPLY_OVERHEAD_BYTES = 64;
    private static final long LAST_WORDS_SECONDS = 2;
    private static final FastThreadLocal<FrameWriter> FRAMES = new FastThreadLocal<>() {
        @Override
        protected FrameWriter initialValue() {
            return new FrameWriter();
        }
    };

    private ReplyWriter() {}

    /** About how much memory a reply holds until it is written. */
    static long weigh(Reply reply) {
        long bytes = REPLY_OVERHEAD_BYTES;
        if (reply instanceof Reply.Done done) {
            bytes += done.result().length;
        } else if (reply instanceof Reply.Changes changes) {
            for (Reply.Change change : changes.changes()) {
                bytes += REPLY_OVERHEAD_BYTES + change.key().length;
                bytes += change.oldValue() == null ? 0 : change.oldValue().length;
                bytes += change.newValue() == null ? 0 : change.newValue().length;
            }
        }
        return bytes;
    }

    static long weigh(int answers, long resultBytes) {
        return (long) answers * REPLY_OVERHEAD_BYTES + resultBytes;
    }

    static ChannelFuture write(Channel channel, List<Reply> replies) {
        FrameWriter frames = FRAMES.get();
        try {
            for (Reply reply : replies) {
                if (frames.size() >= CHUNK_BYTES) {
                    var _ = writeChunk(channel, frames);
                }
                frames.add(reply);
            }
            ChannelFuture written = writeChunk(channel, frames);
            channel.flush();
            return written;
        } catch (RuntimeException bug) {
            // What is left belongs to this client, and must not reach the thread's next.
            frames.clear();
            channel.pipeline().fireExceptionCaught(bug);
            return channel.newFailedFuture(bug);
        }
    }

    static void writeAndClose(Channel channel, List<Reply> replies) {
        write(channel, replies).addListener(ChannelFutureListener.CLOSE);
        var _ = channel.eventLoop().schedule(() -> Sockets.close(channel), LAST_WORDS_SECONDS, TimeUnit.SECONDS);
    }

    private static ChannelFuture writeChunk(Channel channel, FrameWriter frames) {
        ByteSink bytes = frames.finish();
        var buffer = channel.alloc().ioBuffer(bytes.size()).writeBytes(bytes.array(), 0, bytes.size());
        frames.clear();
        return channel.write(buffer);
    }
}
