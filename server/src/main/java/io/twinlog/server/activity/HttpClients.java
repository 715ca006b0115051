package io.twinlog.server.activity;

import io.netty.channel.Channel;
import io.twinlog.node.activity.Activity;
import io.twinlog.node.activity.ConnectionView;
import io.twinlog.server.transport.Sockets;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditWords;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;

/** A node's HTTP connections. Their requests reach the workers through shared sessions, so those do not know them. */
public final class HttpClients {
    /** Only its connection's thread changes it. */
    public final class Entry {
        private final Channel channel;
        private final String address;
        private final long number = activity.numberConnection();
        private final long openedNanos = System.nanoTime();
        private volatile String credential = "";
        private volatile long lastNanos = openedNanos;
        private volatile long requests;

        private Entry(Channel channel) {
            this.channel = channel;
            this.address = Sockets.remoteAddressOf(channel);
        }

        /** @param name of the request's credential, or empty if that is not known */
        @SuppressWarnings("NonAtomicVolatileUpdate") // There is one writer.
        public void onRequest(String name, long arrivedNanos) {
            requests++;
            lastNanos = arrivedNanos;
            if (!name.isEmpty()) {
                credential = name;
            }
        }

        /** Completes when the caller may be told. */
        public CompletableFuture<?> onBadToken() {
            return activity.audit.addRefusal(
                    "", address, new AuditWords("HTTP request", ""), "the token is unknown, or has been revoked");
        }

        private ConnectionView view(long now) {
            return new ConnectionView(
                    new Origin(credential, address, number), now - openedNanos, now - lastNanos, requests, 0, 0);
        }
    }

    private final Activity activity;
    private final Map<Long, Entry> open = new ConcurrentHashMap<>();

    public HttpClients(Activity activity) {
        this.activity = activity;
    }

    public Entry add(Channel channel) {
        Entry entry = new Entry(channel);
        open.put(entry.number, entry);
        channel.closeFuture().addListener(_ -> open.remove(entry.number));
        return entry;
    }

    List<ConnectionView> views() {
        return open.values().stream()
                .map(entry -> entry.view(System.nanoTime()))
                .toList();
    }

    boolean close(long number) {
        Entry entry = open.get(number);
        if (entry != null) {
            var _ = entry.channel.close();
        }
        return entry != null;
    }
}
