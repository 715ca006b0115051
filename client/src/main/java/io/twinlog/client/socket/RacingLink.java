package io.twinlog.client.socket;

import io.twinlog.client.internal.Timing;
import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.Objects;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Tries several routes to one node, and keeps the first that answers the hello. Each starts when the one before has failed,
 * or has been silent for a while.
 */
final class RacingLink implements Link {
    private static final long HEAD_START_NANOS = 500 * Timing.MS;

    private final Driver driver;
    private final Iterator<Function<Listener, Link>> routes;
    private final Listener listener;
    private final Runnable onWelcome;
    private final List<Route> open = new ArrayList<>();
    /** Null once a route has answered it. Nothing else is sent before that. */
    private @Nullable Request hello;

    private @Nullable String firstFailure;

    RacingLink(Driver driver, List<Function<Listener, Link>> routes, Listener listener, Runnable onWelcome) {
        this.driver = driver;
        this.routes = routes.iterator();
        this.listener = listener;
        this.onWelcome = onWelcome;
    }

    @Override
    public void send(Request request) {
        if (request instanceof Request.Hello) {
            hello = request;
            startNext();
        } else {
            open.forEach(route -> route.link.send(request));
        }
    }

    private void startNext() {
        if (hello != null && routes.hasNext()) {
            Route route = new Route(routes.next());
            open.add(route);
            route.link.send(hello);
            driver.schedule(HEAD_START_NANOS, this::startNext);
        }
    }

    @Override
    public boolean hasRoom() {
        return open.isEmpty() || open.get(0).link.hasRoom();
    }

    @Override
    public boolean mayBeQueued() {
        return open.stream().anyMatch(route -> route.link.mayBeQueued());
    }

    @Override
    public void close() {
        hello = null;
        open.forEach(route -> route.link.close());
        open.clear();
    }

    private final class Route implements Listener {
        final Link link;

        Route(Function<Listener, Link> connector) {
            link = connector.apply(this);
        }

        @Override
        public void onReply(Reply reply) {
            if (hello != null) {
                open.remove(this);
                close();
                open.add(this);
                firstFailure = null;
            }
            if (reply instanceof Reply.Welcome) {
                onWelcome.run();
            }
            listener.onReply(reply);
        }

        @Override
        public void onProgress() {
            listener.onProgress();
        }

        @Override
        public void onRoom() {
            listener.onRoom();
        }

        @Override
        public void onClosed(String reason) {
            String first = Objects.requireNonNullElse(firstFailure, reason);
            firstFailure = first;
            open.remove(this);
            startNext();
            if (open.isEmpty()) {
                listener.onClosed(first);
            }
        }
    }
}
