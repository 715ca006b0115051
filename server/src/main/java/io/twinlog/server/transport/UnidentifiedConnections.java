package io.twinlog.server.transport;

import io.netty.channel.Channel;
import io.netty.util.concurrent.Future;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.concurrent.TimeUnit;
import java.util.function.IntSupplier;

/**
 * The connections that have not yet said who they are. They have places of their own, and borrow those that no client uses,
 * so a crowd that the node could serve can also wait for it. When all are taken an old one goes, so they lock nobody out.
 */
final class UnidentifiedConnections {
    private static final long HELLO_SECONDS = 10;

    private final int ownPlaces;
    private final IntSupplier freeClientPlaces;
    private final SequencedSet<Stranger> waiting = new LinkedHashSet<>();
    /** Those on whose handshakes the node has already worked. */
    private final SequencedSet<Stranger> begun = new LinkedHashSet<>();
    /** This also counts the connections that have no thread yet, or are being closed. */
    private int sockets;

    UnidentifiedConnections(int ownPlaces, IntSupplier freeClientPlaces) {
        this.ownPlaces = ownPlaces;
        this.freeClientPlaces = freeClientPlaces;
    }

    private int places() {
        return ownPlaces + Math.max(0, freeClientPlaces.getAsInt());
    }

    /** Returns whether there is an open file for one more. If so, {@link #add} must follow. */
    synchronized boolean reserve() {
        boolean fits = sockets < places() + ownPlaces;
        sockets += fits ? 1 : 0;
        return fits;
    }

    synchronized Stranger add(Channel channel) {
        if (waiting.size() + begun.size() >= places()) {
            Channel oldest = (waiting.size() >= begun.size() ? waiting : begun).removeFirst().channel;
            // As a task, so that the listeners of the close do not run under this lock.
            oldest.eventLoop().execute(() -> Sockets.close(oldest));
        }
        Stranger stranger = new Stranger(channel);
        waiting.add(stranger);
        channel.closeFuture().addListener(_ -> stranger.release());
        return stranger;
    }

    final class Stranger {
        private final Channel channel;
        private final Future<?> timeout;
        private boolean released;

        private Stranger(Channel channel) {
            this.channel = channel;
            timeout = channel.eventLoop().schedule(() -> Sockets.close(channel), HELLO_SECONDS, TimeUnit.SECONDS);
        }

        void onHandshakeBegun() {
            synchronized (UnidentifiedConnections.this) {
                if (waiting.remove(this)) {
                    begun.add(this);
                }
            }
        }

        /** From any thread: it has said who it is, or has closed. */
        void release() {
            timeout.cancel(false);
            synchronized (UnidentifiedConnections.this) {
                sockets -= released ? 0 : 1;
                released = true;
                waiting.remove(this);
                begun.remove(this);
            }
        }
    }
}
