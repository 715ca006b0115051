package io.twinlog.server.http;

import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpStatusClass;
import io.netty.handler.codec.http.LastHttpContent;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.IntSupplier;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Keeps the number of HTTP connections under a limit. Near it, each new one displaces an idle one, so that idle
 * connections cannot shut out callers and health checks. Those that have never sent a request go first, and then those
 * that have been idle longest. At the limit, new ones are refused.
 * They share their part of the heap with the sessions of the binary protocol, which come first.
 */
final class ConnectionLimit {
    private static final int SHARED = 10_000;
    private static final int LEAST = 1_000;

    private final int most;
    private final IntSupplier sessions;
    private final Map<Channel, Place> places = new ConcurrentHashMap<>();

    ConnectionLimit(int most, IntSupplier sessions) {
        this.most = most;
        this.sessions = sessions;
    }

    private int limit() {
        return Math.min(most, Math.max(LEAST, SHARED - sessions.getAsInt()));
    }

    /** Closes those whose places sessions have taken, the idle ones first. */
    void trim() {
        int excess = places.size() - limit();
        if (excess > 0) {
            Map<Boolean, List<Place>> byIdleness = places.values().stream()
                    .filter(place -> place.watched)
                    .collect(Collectors.partitioningBy(place -> place.busy));
            Stream.of(false, true)
                    .flatMap(busy -> byIdleness.getOrDefault(busy, List.of()).stream())
                    .limit(excess)
                    .forEach(place -> {
                        var _ = place.channel.close();
                    });
        }
    }

    /** Call this on a thread that accepts connections. */
    synchronized boolean admit(Channel channel) {
        int limit = limit();
        if (places.size() >= limit) {
            return false;
        }
        // The last eighth is for newcomers whose predecessors are still being closed.
        if (places.size() >= limit - limit / 8) {
            List<Place> staying =
                    places.values().stream().filter(place -> !place.leaving).toList();
            if (staying.size() >= limit - limit / 8) {
                staying.stream()
                        .filter(place -> !place.busy)
                        .min(Comparator.comparing((Place place) -> place.used)
                                .thenComparingLong(place -> place.idleSince))
                        .ifPresent(Place::displace);
            }
        }
        places.put(channel, new Place(channel));
        return true;
    }

    /** Goes after the HTTP codec of a connection that was admitted. */
    ChannelDuplexHandler watcherOf(Channel channel) {
        channel.closeFuture().addListener(_ -> places.remove(channel));
        Place place = places.getOrDefault(channel, new Place(channel));
        place.watched = true;
        if (place.leaving) {
            place.displace();
        }
        return place;
    }

    private static final class Place extends ChannelDuplexHandler {
        private final Channel channel;
        private int unanswered;
        private volatile boolean watched;
        private volatile boolean used;
        private volatile boolean busy;
        private volatile boolean leaving;
        private volatile long idleSince = System.nanoTime();

        Place(Channel channel) {
            this.channel = channel;
        }

        /**
         * A connection that its thread has yet to set up is closed when that is done. One that sends a request first
         * stays.
         */
        void displace() {
            leaving = true;
            if (watched) {
                channel.eventLoop().execute(() -> {
                    if (leaving && !busy) {
                        var _ = channel.close();
                    } else {
                        leaving = false;
                    }
                });
            }
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (message instanceof HttpRequest) {
                unanswered++;
                used = true;
                busy = true;
                leaving = false;
            }
            context.fireChannelRead(message);
        }

        @Override
        public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
            boolean interim = message instanceof HttpResponse response
                    && response.status().codeClass() == HttpStatusClass.INFORMATIONAL;
            boolean endsAnswer = message instanceof LastHttpContent && !interim;
            var written = context.write(message, promise);
            if (endsAnswer) {
                written.addListener(_ -> {
                    idleSince = System.nanoTime();
                    busy = --unanswered > 0;
                });
            }
        }
    }
}
