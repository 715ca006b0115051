package io.twinlog.server.transport;

import io.netty.channel.EventLoop;
import io.twinlog.core.offheap.Touches;
import io.twinlog.core.port.ClientConnection;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.LongAdder;
import org.jspecify.annotations.Nullable;

/**
 * Feeds the node its clients' requests. They take turns, so that a greedy one starves nobody, and a pass takes only so
 * many, so that no load keeps the node from its peers for long.
 */
public final class Clients {
    private static final int REQUESTS_PER_TURN = 128;
    private static final int REQUESTS_PER_PASS = 1024;
    private static final long NANOS_PER_PASS = TimeUnit.MILLISECONDS.toNanos(2);
    /** Memory is short once the unwritten replies of all clients pass this. At twice as much, none are added. */
    private static final long UNWRITTEN_BYTES = 64 << 20;
    /** How long a client may stay congested while memory is short. */
    private static final long CONGESTED_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final Loop loop;
    private final ClientConnection.Listener node;
    private final ArrayDeque<RemoteClient> line = new ArrayDeque<>();
    private final List<RemoteClient> unflushed = new ArrayList<>();
    private final Map<EventLoop, Courier> couriers = new ConcurrentHashMap<>();
    private final List<Courier> loadedCouriers = new ArrayList<>();
    private final LongAdder unwrittenBytes = new LongAdder();
    private final RequestMemory requestMemory = new RequestMemory();
    /** The longest congested first. */
    private final SequencedMap<RemoteClient, Long> congestedSince = new LinkedHashMap<>();

    private volatile long epoch;

    public Clients(Loop loop, ClientConnection.Listener node) {
        this.loop = loop;
        this.node = node;
    }

    RequestMemory requestMemory() {
        return requestMemory;
    }

    /** For the refusals that never reach the node. From any thread. */
    long epoch() {
        return epoch;
    }

    /** From any thread. */
    Courier courierOf(EventLoop ioThread) {
        return couriers.computeIfAbsent(ioThread, _ -> new Courier(ioThread, loop, this::receive));
    }

    private void receive(List<RequestBatch> batches) {
        // They were made on another core. The second round follows pointers that the first has fetched.
        int sum = 0;
        for (int i = 0; i < batches.size(); i++) {
            sum += batches.get(i).touch();
        }
        for (int i = 0; i < batches.size(); i++) {
            sum += batches.get(i).touchFirstRequest();
        }
        Touches.keep(sum);
        for (RequestBatch batch : batches) {
            batch.client().receive(batch);
            lineUp(batch.client());
        }
    }

    /**
     * From an I/O thread.
     *
     * @param client null unless it may be congested
     * @param through all that has been written to it
     */
    void onWritten(long bytes, @Nullable RemoteClient client, long through) {
        unwrittenBytes.add(-bytes);
        if (client != null) {
            loop.execute(() -> {
                client.noteWritten(through);
                if (!client.congested()) {
                    congestedSince.remove(client);
                }
                lineUp(client);
            });
        }
    }

    /** From an I/O thread. */
    void disconnect(RemoteClient client) {
        loop.execute(() -> {
            client.markClosed();
            congestedSince.remove(client);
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

    void sendLater(Courier courier) {
        loadedCouriers.add(courier);
    }

    public boolean hasRequests() {
        return !line.isEmpty();
    }

    /** Sends the replies so far. */
    public void flush(long currentEpoch) {
        if (epoch != currentEpoch) {
            epoch = currentEpoch;
        }
        long flushed = 0;
        for (RemoteClient client : unflushed) {
            if (client.congested() && unwrittenBytes.sum() + flushed >= 2 * UNWRITTEN_BYTES) {
                client.cutOff();
            } else if (client.congested()) {
                congestedSince.putIfAbsent(client, System.nanoTime());
            }
            flushed += client.flush();
        }
        unflushed.clear();
        if (flushed > 0) {
            unwrittenBytes.add(flushed);
            loadedCouriers.forEach(Courier::sendReplies);
            loadedCouriers.clear();
        }
        cutOffHoarders();
    }

    /** A client that does not read keeps both its replies and its waiting requests in memory, for as long as it likes. */
    private void cutOffHoarders() {
        if (congestedSince.isEmpty() || (unwrittenBytes.sum() < UNWRITTEN_BYTES && !requestMemory.isShort())) {
            return;
        }
        long now = System.nanoTime();
        while (!congestedSince.isEmpty() && now - congestedSince.firstEntry().getValue() > CONGESTED_NANOS) {
            RemoteClient client = congestedSince.pollFirstEntry().getKey();
            if (client.congested()) {
                client.cutOff();
            }
        }
    }
}
