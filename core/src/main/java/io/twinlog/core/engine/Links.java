package io.twinlog.core.engine;

import io.twinlog.core.callers.ClientConnection;
import io.twinlog.core.manager.Link;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The open client connections, and what all of them are told unasked. */
final class Links {

    private final Map<ClientConnection, Link> links = new LinkedHashMap<>();
    /** The links that have asked to attach here. Each has its request while that waits for this node's registration. */
    private final Map<Link, Optional<Request.Attach>> attaching = new LinkedHashMap<>();

    private boolean waitingAttach;

    int count() {
        return links.size();
    }

    void add(Link link) {
        links.put(link.connection(), link);
    }

    /** The connection must have been welcomed. */
    Link of(ClientConnection connection) {
        return Objects.requireNonNull(links.get(connection));
    }

    Collection<Link> all() {
        return links.values();
    }

    @Nullable
    Link remove(ClientConnection connection) {
        Link link = links.remove(connection);
        attaching.remove(link);

        return link;
    }

    void noteAttach(Link link, Request.@Nullable Attach waiting) {
        attaching.put(link, Optional.ofNullable(waiting));
        waitingAttach |= waiting != null;
    }

    /** Hands over the attaches that waited. The other clients that have asked are told to ask again. */
    void onRegistered(BiConsumer<Link, Request.Attach> attach, Reply.Detached askAgain) {
        waitingAttach = false;
        List.copyOf(attaching.keySet())
                .forEach(link -> Objects.requireNonNull(attaching.put(link, Optional.empty()))
                        .ifPresentOrElse(waiting -> attach.accept(link, waiting), () -> link.accept(askAgain)));
    }

    boolean hasWaitingAttach() {
        return waitingAttach;
    }

    void detachAll(Reply.Detached detached) {
        waitingAttach = false;
        attaching.replaceAll((_, _) -> Optional.empty());
        attaching.keySet().forEach(link -> link.accept(detached));
    }

    void sendAll(Reply reply) {
        links.values().forEach(link -> link.accept(reply));
    }
}
