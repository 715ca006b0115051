package io.twinlog.server.transport;

import io.netty.channel.Channel;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedMap;

/**
 * Holds the connections of clients to their limit. There, a credential with few takes the place of the newest connection of the one
 * with the most. Safe on any thread.
 */
final class ClientPlaces {
    private final int limit;
    /** The sockets that each connection takes. */
    private final Map<String, SequencedMap<Channel, Integer>> byCredential = new HashMap<>();

    private int taken;

    ClientPlaces(int limit) {
        this.limit = limit;
    }

    synchronized int free() {
        return limit - taken;
    }

    /** Returns false if there is no room. Otherwise the connection has its place until it closes. */
    boolean admit(String credential, Channel channel, int sockets) {
        boolean admitted = take(credential, channel, sockets);
        if (admitted) {
            channel.closeFuture().addListener(_ -> release(credential, channel));
        }
        return admitted;
    }

    private synchronized boolean take(String credential, Channel channel, int sockets) {
        SequencedMap<Channel, Integer> own = byCredential.getOrDefault(credential, new LinkedHashMap<>());
        while (sockets > free()) {
            if (!displaceOneOfOver(2 * (own.size() + 1))) {
                return false;
            }
        }
        own.put(channel, sockets);
        byCredential.put(credential, own);
        taken += sockets;
        return true;
    }

    private boolean displaceOneOfOver(int connections) {
        var largest = byCredential.entrySet().stream()
                .filter(holder -> holder.getValue().size() > connections)
                .max(Comparator.comparingInt(holder -> holder.getValue().size()));
        largest.ifPresent(holder -> {
            Channel newest = holder.getValue().lastEntry().getKey();
            release(holder.getKey(), newest);
            // As a task, so that the listeners of the close do not run under this lock.
            newest.eventLoop().execute(() -> Sockets.close(newest));
        });
        return largest.isPresent();
    }

    private synchronized void release(String credential, Channel channel) {
        byCredential.computeIfPresent(credential, (_, own) -> {
            Integer sockets = own.remove(channel);
            taken -= sockets == null ? 0 : sockets;
            return own.isEmpty() ? null : own;
        });
    }
}
