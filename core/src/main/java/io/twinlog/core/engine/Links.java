package io.twinlog.core.engine;

import io.twinlog.core.manager.Link;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.port.HeapGauge;
import io.twinlog.core.transactions.InlinePlans;
import io.twinlog.core.transactions.PreparedProgram;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.program.Program;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;

/** The open client connections, and what all of them are told unasked. */
final class Links {
    /** Past this in all, only a connection that has prepared little may prepare more. */
    private static final long PREPARED_BYTES = 48 << 20;

    private static final int SHARED_PROGRAMS = 256;
    private static final long SHARED_PROGRAM_BYTES = 32 << 10;
    private static final long SMALL_PREPARED_BYTES = 128 << 10;

    private final Map<ClientConnection, Link> links = new LinkedHashMap<>();
    /** Those that have asked to attach here. With the request while it waits for this node's registration. */
    private final Map<Link, Optional<Request.Attach>> attaching = new LinkedHashMap<>();

    /** Clients mostly run the same few programs. One plan for all of them stays in the processor's cache. */
    private final Map<Program, PreparedProgram> recentPrograms = new HashMap<>();

    private final InlinePlans inlinePlans;
    private boolean waitingAttach;
    private long preparedBytes;

    Links(InlinePlans inlinePlans) {
        this.inlinePlans = inlinePlans;
    }

    int count() {
        return links.size();
    }

    Link of(ClientConnection connection) {
        return links.computeIfAbsent(connection, _ -> new Link(connection, inlinePlans));
    }

    @Nullable
    Link remove(ClientConnection connection) {
        Link link = links.remove(connection);
        attaching.remove(link);
        preparedBytes -= link == null ? 0 : link.preparedBytes();
        return link;
    }

    /** Throws a {@link Failure} if the connection or the node has too much prepared. */
    void prepare(Link link, Request.Prepare prepare, HeapGauge heap) {
        preparedBytes -= link.preparedBytes();
        try {
            link.prepare(prepare.id(), shared(prepare.program()));
        } finally {
            preparedBytes += link.preparedBytes();
        }
        boolean manyInAll = preparedBytes > PREPARED_BYTES;
        boolean manyHere = link.preparedBytes() > SMALL_PREPARED_BYTES;
        if ((manyInAll && manyHere) || ((manyInAll || manyHere) && !heap.hasRoomFor(link.preparedBytes()))) {
            throw ErrorCode.OVERLOADED.failure("this node holds too many large prepared programs");
        }
    }

    private PreparedProgram shared(Program program) {
        PreparedProgram own = new PreparedProgram(program, true);
        if (own.heapBytes() > SHARED_PROGRAM_BYTES) {
            return own;
        }
        if (recentPrograms.size() >= SHARED_PROGRAMS) {
            recentPrograms.clear();
        }
        return recentPrograms.computeIfAbsent(program, _ -> own);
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

    void sendAll(Schema schema) {
        links.values().forEach(link -> link.sendIfNewer(schema));
    }
}
