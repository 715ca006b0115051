package io.twinlog.node.replica;

import io.twinlog.node.leader.Link;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.transactions.admission.ClientConnection;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The open client connections, and what all of them are told unasked. */
final class Links {

    private final Map<ClientConnection, Link> links = new LinkedHashMap<>();
    /** The links that have asked to attach here. */
    private final Set<Link> attaching = new LinkedHashSet<>();

    private boolean unansweredAttach;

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

    void keepAttach(Link link, Request.Attach attach) {
        attaching.add(link);
        link.keepAttach(attach);
    }

    void noteUnansweredAttach() {
        unansweredAttach = true;
    }

    /** Hands over the attaches that were never granted. The other clients that have asked are told to ask again. */
    void onRegistered(BiConsumer<Link, Request.Attach> attach, Reply.Detached askAgain) {
        unansweredAttach = false;
        for (Link link : List.copyOf(attaching)) {
            link.pendingAttach().ifPresentOrElse(kept -> attach.accept(link, kept), () -> link.accept(askAgain));
        }
    }

    boolean hasUnansweredAttach() {
        return unansweredAttach;
    }

    void detachAll(Reply.Detached detached) {
        unansweredAttach = false;
        attaching.forEach(link -> link.accept(detached));
    }

    void sendAll(Reply reply) {
        links.values().forEach(link -> link.accept(reply));
    }
}
