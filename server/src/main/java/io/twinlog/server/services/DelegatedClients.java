package io.twinlog.server.services;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.security.Delegation;
import io.twinlog.server.transport.Sockets;
import java.util.LinkedHashMap;
import java.util.Optional;
import java.util.SequencedMap;
import java.util.function.BiFunction;
import java.util.function.Function;

/**
 * The clients with which a node acts for mandates. It keeps those that were used last, until their credentials change. Safe on any
 * thread. The clients' own thread takes its lock, so nothing here may wait for that thread.
 */
final class DelegatedClients implements AutoCloseable {
    private static final int KEPT = 2 * Turns.RUNNING;

    private static final class Kept {
        final Access access;
        final Twinlog client;
        int uses;
        boolean isDropped;

        Kept(Access access, Twinlog client) {
            this.access = access;
            this.client = client;
        }
    }

    private final Authenticator credentials;
    private final BiFunction<String, EventLoop, Twinlog> connector;
    private final EventLoopGroup thread = Sockets.threads("mandates", 1);
    private final SequencedMap<String, Kept> byToken = new LinkedHashMap<>(16, 0.75f, true);
    private boolean isClosed;

    /** @param connector makes a client with this token and this event thread */
    DelegatedClients(Authenticator credentials, BiFunction<String, EventLoop, Twinlog> connector) {
        this.credentials = credentials;
        this.connector = connector;
    }

    <T> T using(Delegation delegation, Function<Twinlog, T> work) {
        Kept kept = take(delegation.token());
        boolean isRefused = false;
        try {
            return work.apply(kept.client);
        } catch (TwinlogException failure) {
            isRefused = failure.code() == ErrorCode.UNAUTHENTICATED || failure.code() == ErrorCode.INCOMPATIBLE;
            throw failure;
        } finally {
            giveBack(delegation.token(), kept, isRefused);
        }
    }

    private synchronized Kept take(String token) {
        if (isClosed) {
            throw ErrorCode.UNAVAILABLE.failure("this node is stopping");
        }
        Kept kept = byToken.computeIfAbsent(token, this::open);
        kept.uses++;
        if (byToken.size() > KEPT) {
            drop(byToken.pollFirstEntry().getValue());
        }
        return kept;
    }

    private Kept open(String token) {
        return new Kept(
                credentials.admit(token, () -> thread.execute(() -> onChanged(token))),
                connector.apply(token, thread.next()));
    }

    private synchronized void onChanged(String token) {
        Optional.ofNullable(byToken.remove(token)).ifPresent(this::drop);
    }

    private synchronized void giveBack(String token, Kept kept, boolean isRefused) {
        kept.uses--;
        if (kept.isDropped || (isRefused && byToken.remove(token, kept))) {
            drop(kept);
        }
    }

    private void drop(Kept kept) {
        kept.isDropped = true;
        kept.access.close();
        if (kept.uses == 0) {
            closeLater(kept);
        }
    }

    /** A client that is closed from another thread waits for its own. */
    private void closeLater(Kept kept) {
        if (!thread.isShuttingDown()) {
            thread.execute(kept.client::close);
        }
    }

    @Override
    public void close() {
        synchronized (this) {
            isClosed = true;
            byToken.values().forEach(kept -> kept.access.close());
            byToken.values().forEach(this::closeLater);
            byToken.clear();
        }
        Sockets.stop(thread);
    }
}
