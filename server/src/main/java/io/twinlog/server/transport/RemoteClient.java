package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.server.port.Arrival;
import io.twinlog.server.port.ClientConnection;
import io.twinlog.server.security.Access;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A client's connection as the loop sees it: requests that wait for their turn, and the replies of this pass. */
final class RemoteClient implements ClientConnection {
    private static final long CONGESTED_BYTES = 2 << 20;

    private final Channel channel;
    private final Access access;
    private final Clients clients;
    private final AtomicLong unwrittenBytes = new AtomicLong();
    private final Backlog backlog;
    private volatile Function<List<Request>, List<Arrival>> prebuilder = Arrival::plain;
    private Backlog.@Nullable Batch batch;

    private int delivered;
    private List<Reply> replies = new ArrayList<>();
    private long replyBytes;
    private boolean closed;
    private boolean inLine;

    RemoteClient(Channel channel, Access access, Clients clients, Backlog backlog) {
        this.backlog = backlog;
        this.channel = channel;
        this.access = access;
        this.clients = clients;
    }

    Access access() {
        return access;
    }

    @Override
    public String principal() {
        return access.principal();
    }

    @Override
    public boolean isAdmin() {
        return access.isAdmin();
    }

    @Override
    public boolean congested() {
        return !closed && unwrittenBytes.get() + replyBytes >= CONGESTED_BYTES;
    }

    @Override
    public void send(Reply reply) {
        if (makeRoom(ReplyWriter.weigh(reply))) {
            replies.add(reply);
        }
    }

    @Override
    public void sendAll(List<Reply> answers, long resultBytes) {
        if (makeRoom(ReplyWriter.weigh(answers.size(), resultBytes))) {
            replies.addAll(answers);
        }
    }

    /** Returns false if the connection is closed. */
    private boolean makeRoom(long bytes) {
        if (closed) {
            return false;
        }
        if (replies.isEmpty()) {
            clients.flushLater(this);
        }
        replyBytes += bytes;
        return true;
    }

    @Override
    public void prebuildWith(Function<List<Request>, List<Arrival>> prebuilder) {
        this.prebuilder = prebuilder;
    }

    /** On the I/O thread. */
    List<Arrival> prebuild(List<Request> requests) {
        return prebuilder.apply(requests);
    }

    /** Sends the replies so far, then closes. */
    @Override
    public void close() {
        if (!closed) {
            List<Reply> last = replies;
            markClosed();
            channel.eventLoop().execute(() -> ReplyWriter.writeAndClose(channel, last));
        }
    }

    /** Closes without waiting for anything to be written. */
    void cutOff() {
        markClosed();
        Sockets.close(channel);
    }

    /** Requests that have not had their turn are dropped: the client never learns whether they arrived. */
    void markClosed() {
        closed = true;
        replies = new ArrayList<>();
        replyBytes = 0;
        dropBacklog();
    }

    private void dropBacklog() {
        do {
            batch = backlog.next();
        } while (batch != null);
    }

    /** Returns true if it wants a turn and is not yet in line for one. It then counts as in line. */
    boolean joinLine() {
        if (closed) {
            dropBacklog();
        }
        boolean joins = !inLine && !congested() && (batch != null || !backlog.isEmpty());
        inLine |= joins;
        return joins;
    }

    /** Gives the node at most {@code limit} requests, and returns how many. */
    int takeTurn(int limit, Listener node) {
        inLine = false;
        batch = batch != null ? batch : backlog.next();
        int given = 0;
        while (given < limit && batch != null && !closed && !congested()) {
            Backlog.Batch current = batch;
            int from = delivered;
            delivered = Math.min(current.requests.size(), from + limit - given);
            if (delivered > from) {
                node.onArrivals(this, current.requests.subList(from, delivered));
            }
            given += delivered - from;
            if (!closed && delivered == current.requests.size()) {
                for (Reply.Failed refusal : current.refusals) {
                    send(new Reply.Failed(refusal.sequence(), clients.epoch(), refusal.code(), refusal.message()));
                }
                given += current.refusals.size();
                delivered = 0;
                batch = backlog.next();
            }
        }
        return given;
    }

    /** Hands this pass's replies to the I/O thread. {@code total} counts the unwritten bytes of all clients. */
    void flush(AtomicLong total) {
        if (replies.isEmpty()) {
            return;
        }
        List<Reply> flushed = replies;
        long bytes = replyBytes;
        replies = new ArrayList<>(flushed.size());
        replyBytes = 0;
        unwrittenBytes.addAndGet(bytes);
        total.addAndGet(bytes);
        channel.eventLoop()
                .execute(() -> ReplyWriter.write(channel, flushed).addListener(_ -> {
                    total.addAndGet(-bytes);
                    // Half the limit, because the loop counts the replies of its pass too, which this thread cannot
                    // see.
                    if (unwrittenBytes.getAndAdd(-bytes) >= CONGESTED_BYTES / 2) {
                        clients.wake(this);
                    }
                }));
    }
}
