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
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/**
 * Keeps the number of HTTP connections under a limit. Near it, each new one displaces the one that has been idle
 * longest, so that idle connections cannot shut out callers and health checks. At it, new ones are refused.
 */
final class ConnectionPlaces {
    private final int limit;
    private final Map<Channel, Place> places = new ConcurrentHashMap<>();

    ConnectionPlaces(int limit) {
        this.limit = limit;
    }

    /** Only on the thread that accepts. */
    boolean admit(Channel channel) {
        // The last eighth is for newcomers whose predecessors are still being closed.
        if (places.size() >= limit - limit / 8) {
            places.values().stream()
                    .filter(Place::mayBeDisplaced)
                    .min(Comparator.comparing((Place place) -> place.used).thenComparingLong(place -> place.idleSince))
                    .ifPresent(Place::displace);
        }
        if (places.size() >= limit) {
            return false;
        }
        places.put(channel, new Place(channel));
        return true;
    }

    /** Goes after the HTTP codec of a connection that was admitted. */
    ChannelDuplexHandler watcherOf(Channel channel) {
        channel.closeFuture().addListener(_ -> places.remove(channel));
        Place place = places.getOrDefault(channel, new Place(channel));
        place.registered = true;
        return place;
    }

    private static final class Place extends ChannelDuplexHandler {
        private final Channel channel;
        private int unanswered;
        private volatile boolean registered;
        private volatile boolean used;
        private volatile boolean busy;
        private volatile boolean leaving;
        private volatile long idleSince = System.nanoTime();

        Place(Channel channel) {
            this.channel = channel;
        }

        boolean mayBeDisplaced() {
            return registered && !busy && !leaving;
        }

        void displace() {
            leaving = true;
            channel.eventLoop().execute(() -> {
                leaving = !busy;
                if (leaving) {
                    var _ = channel.close();
                }
            });
        }

        @Override
        public void channelRead(ChannelHandlerContext context, Object message) {
            if (message instanceof HttpRequest) {
                unanswered++;
                used = true;
                busy = true;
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
