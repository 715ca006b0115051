package io.twinlog.server.transport;

import io.twinlog.server.port.ClientConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;

/**
 * Feeds the node its clients' requests. They take turns, so that a greedy one starves nobody, and a pass takes only so
 * many, so that no load keeps the node from its peers for long.
 */
public final class Clients {
    private static final int REQUESTS_PER_TURN = 128;
    private static final int REQUESTS_PER_PASS = 1024;
    private static final long NANOS_PER_PASS = TimeUnit.MILLISECONDS.toNanos(2);
    /** When the unwritten replies of all clients pass this, a client that is congested and gets more is cut off. */
    private static final long UNWRITTEN_BYTES = 128 << 20;

    private final Loop loop;
    private final ClientConnection.Listener node;
    private final ArrayDeque<RemoteClient> line = new ArrayDeque<>();
    private final List<RemoteClient> unflushed = new ArrayList<>();
    private final AtomicLong unwrittenBytes = new AtomicLong();

    private volatile long epoch;

    public Clients(Loop loop, ClientConnection.Listener node) {
        this.loop = loop;
        this.node = node;
    }

    /** For the refusals that never reach the node. From any thread. */
    long epoch() {
        return epoch;
    }

    /** From an I/O thread. */
    void receive(RemoteClient client, RemoteClient.Batch batch) {
        loop.execute(() -> {
            client.enqueue(batch);
            lineUp(client);
        });
    }

    /** From an I/O thread: the client may no longer be congested. */
    void wake(RemoteClient client) {
        loop.execute(() -> lineUp(client));
    }

    /** From an I/O thread. */
    void disconnect(RemoteClient client) {
        loop.execute(() -> {
            client.markClosed();
            node.onClosed(client);
        });
    }

    private void lineUp(RemoteClient client) {
        if (client.joinLine()) {
            line.add(client);
        }
    }

    /** Begins a pass of the loop. */
    public void deliver() {
        if (line.isEmpty()) {
            return;
        }
        long start = System.nanoTime();
        int left = REQUESTS_PER_PASS;
        do {
            RemoteClient client = line.removeFirst();
            left -= client.takeTurn(REQUESTS_PER_TURN, node);
            lineUp(client);
        } while (!line.isEmpty() && left > 0 && System.nanoTime() - start < NANOS_PER_PASS);
    }

    void flushLater(RemoteClient client) {
        unflushed.add(client);
    }

    /** Ends a pass of the loop. Returns whether requests wait for the next. */
    public boolean flush(long currentEpoch) {
        if (epoch != currentEpoch) {
            epoch = currentEpoch;
        }
        for (RemoteClient client : unflushed) {
            if (client.congested() && unwrittenBytes.get() >= UNWRITTEN_BYTES) {
                client.cutOff();
            } else {
                client.flush(unwrittenBytes);
            }
        }
        unflushed.clear();
        return !line.isEmpty();
    }
}
