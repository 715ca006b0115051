package io.twinlog.server.transport;

import io.netty.channel.EventLoop;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;

/** A link of one of the node's own clients. The requests of one pass of its thread leave together. */
public abstract class BatchingLink implements Link {
    private static final int KEPT_BYTES = 16 << 10;

    protected final EventLoop thread;
    protected final Listener listener;
    private final Runnable flushTask = this::flush;
    private FrameWriter requests = new FrameWriter();
    private boolean flushPending;
    private boolean closed;

    protected BatchingLink(EventLoop thread, Listener listener) {
        this.thread = thread;
        this.listener = listener;
    }

    /** Copies the frames and sends them. Returns false if they must wait for a later {@link #flush}. */
    protected abstract boolean transmit(ByteSink frames);

    protected abstract void disconnect();

    @Override
    public final void send(Request request) {
        if (!closed) {
            requests.add(request);
            if (!flushPending) {
                flushPending = true;
                thread.execute(flushTask);
            }
        }
    }

    protected final void flush() {
        flushPending = false;
        int size = requests.size();
        if (size > 0 && !closed && transmit(requests.finish())) {
            requests = size > KEPT_BYTES ? new FrameWriter() : requests;
            requests.clear();
        }
    }

    protected final void deliver(ByteSource frame) {
        while (frame.hasRemaining() && !closed) {
            listener.onReply(ReplyCodec.read(frame));
        }
    }

    protected final boolean isClosed() {
        return closed;
    }

    protected final void fail(String reason) {
        if (!closed) {
            closed = true;
            disconnect();
            listener.onClosed(reason);
        }
    }

    @Override
    public final void close() {
        if (!closed) {
            flush();
            closed = true;
            disconnect();
        }
    }
}
