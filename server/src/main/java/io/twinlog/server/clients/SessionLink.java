package io.twinlog.server.clients;

import io.netty.channel.EventLoop;
import io.twinlog.node.sessions.Session;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Outlet;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.server.transport.BatchingLink;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicLong;
import org.jspecify.annotations.Nullable;

/**
 * Joins a client in this process to a {@link Session}. The same bytes pass as over a socket, so the session cannot tell
 * the difference, and holds the client to the same rights, deadlines and budget.
 */
final class SessionLink extends BatchingLink {
    private final Worker worker;
    private final WorkerEnd workerEnd = new WorkerEnd();
    private final AtomicLong undeliveredBytes = new AtomicLong();

    SessionLink(Worker worker, Authenticator authenticator, EventLoop thread, Listener listener) {
        super(thread, listener);
        this.worker = worker;
        worker.execute(() -> workerEnd.session = worker.open(workerEnd, authenticator));
    }

    @Override
    protected boolean transmit(ByteSink frames) {
        ByteBuffer bytes = ByteBuffer.wrap(frames.toByteArray());
        worker.execute(() -> {
            workerEnd.unread.add(bytes);
            workerEnd.feed();
        });
        return true;
    }

    @Override
    protected void disconnect() {
        worker.execute(workerEnd::hangUp);
    }

    /** A session writes only whole frames. No reply may be skipped, so one that cannot be taken ends the link, as on a socket. */
    private void deliverAll(List<byte[]> written) {
        try {
            for (byte[] frames : written) {
                for (ByteSource in = new ByteSource(frames); in.hasRemaining(); ) {
                    deliver(in.readSlice(in.readInt()));
                }
                undeliveredBytes.addAndGet(-frames.length);
            }
        } catch (RuntimeException | Error e) {
            fail("a reply could not be taken: " + e);
            throw e;
        }
    }

    /** Only the worker's thread uses it. */
    private final class WorkerEnd implements Outlet {
        final Queue<ByteBuffer> unread = new ArrayDeque<>();

        @Nullable
        Session session;

        private List<byte[]> written = new ArrayList<>();
        private boolean reading = true;

        void feed() {
            while (reading && session != null && !unread.isEmpty()) {
                ByteBuffer bytes = unread.element();
                ByteBuffer part = bytes.slice(bytes.position(), Math.min(bytes.remaining(), session.readLimit()));
                if (!bytes.position(bytes.position() + part.remaining()).hasRemaining()) {
                    unread.remove();
                }
                session.receive(part);
            }
        }

        void hangUp() {
            if (session != null) {
                session.onClosed();
            }
        }

        @Override
        public String address() {
            return "(in the node)";
        }

        @Override
        public void write(byte[] bytes, int offset, int length) {
            written.add(Arrays.copyOfRange(bytes, offset, offset + length));
            undeliveredBytes.addAndGet(length);
        }

        @Override
        public void flush() {
            if (!written.isEmpty()) {
                List<byte[]> batch = written;
                written = new ArrayList<>();
                tellClient(() -> deliverAll(batch));
            }
        }

        @Override
        public long unsentBytes() {
            return undeliveredBytes.get();
        }

        @Override
        public void setReading(boolean wanted) {
            reading = wanted;
            if (wanted) {
                worker.execute(this::feed);
            }
        }

        @Override
        public void close(boolean gently) {
            session = null;
            unread.clear();
            flush();
            tellClient(() -> fail("the node closed the session"));
        }

        private void tellClient(Runnable news) {
            try {
                thread.execute(news);
            } catch (RejectedExecutionException closed) {
                // The client's thread has ended, so the client is closed and nothing waits for this.
            }
        }
    }
}
