package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.twinlog.core.offheap.Touches;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.server.security.Access;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Function;

/**
 * A client's connection as the loop sees it: requests that wait for their turn, and the replies of this pass. Only the loop
 * touches it, so that it stays in that core's cache.
 */
final class RemoteClient implements ClientConnection {
    private static final long CONGESTED_BYTES = 2 << 20;

    private final Channel channel;
    private final Access access;
    private final ClientReader reader;
    private final Courier courier;
    private final Clients clients;
    private final ArrayDeque<RequestBatch> batches = new ArrayDeque<>();

    /** Of the first batch. */
    private int delivered;

    /** The loop's own count of what the reader's {@link Backlog} holds. */
    private long waitingBytes;

    private boolean readerMayHaveStopped;
    private List<Reply> replies = new ArrayList<>();
    private long replyBytes;
    private long flushedBytes;
    /** It lags by up to half the limit, because the I/O thread reports only when it might matter. */
    private long writtenBytes;

    private boolean closed;
    private boolean inLine;

    RemoteClient(Channel channel, Access access, ClientReader reader, Courier courier, Clients clients) {
        this.channel = channel;
        this.access = access;
        this.reader = reader;
        this.courier = courier;
        this.clients = clients;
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
        return !closed && flushedBytes - writtenBytes + replyBytes >= CONGESTED_BYTES;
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
        reader.prebuildWith(prebuilder);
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
        batches.forEach(RequestBatch::release);
        batches.clear();
    }

    /** See {@link Touches}. */
    int touch() {
        return batches.size() + replies.size();
    }

    void receive(RequestBatch batch) {
        if (closed) {
            batch.release();
        } else {
            batches.add(batch);
            waitingBytes += batch.loan().bytes();
            readerMayHaveStopped |= batch.fillsBacklog();
        }
    }

    /** Returns true if it wants a turn and is not yet in line for one. It then counts as in line. */
    boolean joinLine() {
        boolean joins = !inLine && !congested() && !batches.isEmpty();
        inLine |= joins;
        return joins;
    }

    /** Gives the node at most {@code limit} requests, and returns how many. */
    int takeTurn(int limit, Listener node) {
        inLine = false;
        int given = 0;
        while (given < limit && !batches.isEmpty() && !congested()) {
            RequestBatch batch = batches.getFirst();
            List<Arrival> requests = batch.requests();
            int from = delivered;
            delivered = Math.min(requests.size(), from + limit - given);
            if (delivered > from) {
                node.onArrivals(this, requests.subList(from, delivered));
            }
            given += delivered - from;
            if (!closed && delivered == requests.size()) {
                given += batch.refusals().size();
                finish(batches.removeFirst());
            }
        }
        return given;
    }

    private void finish(RequestBatch batch) {
        for (Reply.Failed refusal : batch.refusals()) {
            send(new Reply.Failed(refusal.sequence(), clients.epoch(), refusal.code(), refusal.message()));
        }
        delivered = 0;
        waitingBytes -= batch.loan().bytes();
        batch.release();
        if (readerMayHaveStopped && waitingBytes < Backlog.FULL_BYTES) {
            readerMayHaveStopped = false;
            reader.onRoom();
        }
    }

    /** Hands this pass's replies to the courier, and returns their weight. */
    long flush() {
        if (replies.isEmpty()) {
            return 0;
        }
        long bytes = replyBytes;
        long through = flushedBytes += bytes;
        // Half the limit, because the replies of a later pass count towards it before they are flushed.
        RemoteClient toTell = through - writtenBytes >= CONGESTED_BYTES / 2 ? this : null;
        // Copied, so that the I/O thread does not read this object.
        Clients all = clients;
        Runnable onWritten = () -> all.onWritten(bytes, toTell, through);
        if (courier.toClient(new Courier.Replies(channel, replies, onWritten))) {
            clients.sendLater(courier);
        }
        replies = new ArrayList<>(replies.size());
        replyBytes = 0;
        return bytes;
    }

    void noteWritten(long through) {
        writtenBytes = Math.max(writtenBytes, through);
    }
}
