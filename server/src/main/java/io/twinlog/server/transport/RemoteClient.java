package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.server.port.ClientConnection;
import io.twinlog.server.security.Access;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;

/** A client's connection as the loop sees it: requests that wait for their turn, and the replies of this pass. */
final class RemoteClient implements ClientConnection {
    private static final long CONGESTED_BYTES = 2 << 20;

    /** The requests of one frame, and the answers to those of its calls that the node is not to see. */
    record Batch(List<Request> requests, List<Reply.Failed> refusals, Runnable onDelivered) {}

    private final Channel channel;
    private final Access access;
    private final Clients clients;
    private final AtomicLong unwrittenBytes = new AtomicLong();
    private final ArrayDeque<Batch> batches = new ArrayDeque<>();

    private int deliveredOfFirst;
    private List<Reply> replies = new ArrayList<>();
    private long replyBytes;
    private boolean closed;
    private boolean inLine;

    RemoteClient(Channel channel, Access access, Clients clients) {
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
        if (closed) {
            return;
        }
        if (replies.isEmpty()) {
            clients.flushLater(this);
        }
        replies.add(reply);
        replyBytes += ReplyWriter.weigh(reply);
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
        while (!batches.isEmpty()) {
            batches.removeFirst().onDelivered().run();
        }
    }

    void enqueue(Batch batch) {
        if (closed) {
            batch.onDelivered().run();
        } else {
            batches.add(batch);
        }
    }

    /** Returns true if it wants a turn and is not yet in line for one. It then counts as in line. */
    boolean joinLine() {
        boolean joins = !inLine && !batches.isEmpty() && !congested();
        inLine |= joins;
        return joins;
    }

    /** Gives the node at most {@code limit} requests, and returns how many. */
    int takeTurn(int limit, Listener node) {
        inLine = false;
        int given = 0;
        while (given < limit && !batches.isEmpty() && !congested()) {
            Batch batch = batches.getFirst();
            int from = deliveredOfFirst;
            int to = Math.min(batch.requests().size(), from + limit - given);
            deliveredOfFirst = to;
            if (to > from) {
                node.onRequests(this, batch.requests().subList(from, to));
            }
            given += to - from;
            if (!closed && to == batch.requests().size()) {
                for (Reply.Failed refusal : batch.refusals()) {
                    send(new Reply.Failed(refusal.sequence(), clients.epoch(), refusal.code(), refusal.message()));
                }
                given += batch.refusals().size();
                deliveredOfFirst = 0;
                batches.removeFirst().onDelivered().run();
            }
        }
        return given;
    }

    /** Hands this pass's replies to the I/O thread. {@code total} counts the unwritten bytes of all clients. */
    void flush(AtomicLong total) {
        if (replies.isEmpty()) {
            return;
        }
        List<Reply> batch = replies;
        long bytes = replyBytes;
        replies = new ArrayList<>(batch.size());
        replyBytes = 0;
        unwrittenBytes.addAndGet(bytes);
        total.addAndGet(bytes);
        channel.eventLoop()
                .execute(() -> ReplyWriter.write(channel, batch).addListener(_ -> {
                    total.addAndGet(-bytes);
                    // Half the limit, because the loop counts the replies of its pass too, which this thread cannot
                    // see.
                    if (unwrittenBytes.getAndAdd(-bytes) >= CONGESTED_BYTES / 2) {
                        clients.wake(this);
                    }
                }));
    }
}
