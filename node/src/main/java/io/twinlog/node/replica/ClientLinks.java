package io.twinlog.node.replica;

import io.twinlog.node.leader.ClientLink;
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
final class ClientLinks {

    private final Map<ClientConnection, ClientLink> links = new LinkedHashMap<>();
    /** The links that have asked to attach here. */
    private final Set<ClientLink> attaching = new LinkedHashSet<>();

    private boolean unansweredAttach;

    int count() {
        return links.size();
    }

    void add(ClientLink link) {
        links.put(link.connection(), link);
    }

    /** The connection must have been welcomed. */
    ClientLink of(ClientConnection connection) {
        return Objects.requireNonNull(links.get(connection));
    }

    Collection<ClientLink> all() {
        return links.values();
    }

    @Nullable
    ClientLink remove(ClientConnection connection) {
        ClientLink link = links.remove(connection);
        attaching.remove(link);

        return link;
    }

    void keepAttach(ClientLink link, Request.Attach attach) {
        attaching.add(link);
        link.keepAttach(attach);
    }

    void noteUnansweredAttach() {
        unansweredAttach = true;
    }

    /** Hands over the attaches that were never granted. The other clients that have asked are told to ask again. */
    void onRegistered(BiConsumer<ClientLink, Request.Attach> attach, Reply.Detached askAgain) {
        unansweredAttach = false;
        for (ClientLink link : List.copyOf(attaching)) {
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
