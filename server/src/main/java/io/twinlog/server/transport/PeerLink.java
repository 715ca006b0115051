package io.twinlog.server.transport;

import io.netty.channel.EventLoop;
import io.twinlog.ports.Lane;
import io.twinlog.ports.PeerNetwork;
import java.nio.ByteBuffer;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One lane to one address: its queue, and its connection, made again whenever there is something to send. */
final class PeerLink {
    private static final long REDIAL_MILLIS = 20;
    /** A peer that accepts and then turns us away, as for a wrong certificate, is spared a storm of handshakes. */
    private static final long LONGEST_REDIAL_MILLIS = 320;

    private static final int CONTROL_QUEUE_BYTES = 2 << 20;
    private static final int QUEUE_BYTES = 24 << 20;

    /** What every link of a node shares. A connection is made on {@code dialThread}, then moves to its writer's. */
    record Shared(
            Loop loop, Dialer dialer, EventLoop dialThread, PeerNetwork.Listener listener, PeerAdmission admission) {}

    private final Shared shared;
    private final String address;
    private final Lane lane;
    private final long id = ThreadLocalRandom.current().nextLong();
    private final PeerFrameEncoder encoder;
    private final PeerWriter writer;
    private final ConnectionTimeouts timeouts;

    private final ArrayDeque<List<ByteBuffer>> queue = new ArrayDeque<>();
    private long queuedBytes;
    private @Nullable OutgoingPeer connection;
    private boolean dialing;
    private boolean forgotten;
    /** The control connection has ended, and it is not yet known whether the peer's process has. */
    private boolean inDoubt;

    private long redialMillis = REDIAL_MILLIS;
    private int timeoutsInARow;

    PeerLink(
            Shared shared,
            String address,
            Lane lane,
            PeerFrameEncoder encoder,
            PeerWriter writer,
            ConnectionTimeouts timeouts) {
        this.timeouts = timeouts;
        this.shared = shared;
        this.address = address;
        this.encoder = encoder;
        this.writer = writer;
        this.lane = lane;
    }

    /** Returns true if the message is the first in the queue, so that the link now needs a flush. */
    boolean add(List<ByteBuffer> message) {
        long backlog = queuedBytes + (connection == null ? 0 : connection.unsentBytes());
        if (backlog >= (lane == Lane.CONTROL ? CONTROL_QUEUE_BYTES : QUEUE_BYTES)) {
            return false;
        }
        // With no connection, the message may still be here when its sender reuses the parts.
        queue.add(connection == null ? message.stream().map(PeerLink::lasting).toList() : message);
        queuedBytes += PeerNetwork.length(message);
        return queue.size() == 1;
    }

    private static ByteBuffer lasting(ByteBuffer part) {
        return part.remaining() > PeerNetwork.COPIED_PART_BYTES
                ? part
                : ByteBuffer.wrap(PeerNetwork.join(List.of(part)));
    }

    void flush() {
        if (connection == null) {
            connect();
        } else if (!queue.isEmpty()) {
            writer.add(connection, encoder.encode(queue), queuedBytes);
            clearQueue();
        }
    }

    /** All lanes to the address share them. */
    ConnectionTimeouts timeouts() {
        return timeouts;
    }

    Optional<OutgoingPeer> connection() {
        return Optional.ofNullable(connection);
    }

    private void clearQueue() {
        queue.clear();
        queuedBytes = 0;
    }

    void connect() {
        if (connection == null && !dialing && !forgotten) {
            dialing = true;
            Attempt attempt = new Attempt();
            int earlierTimeouts = timeoutsInARow;
            shared.dialer()
                    .dial(
                            address,
                            Duration.ofNanos(timeouts.connectNanos(earlierTimeouts)),
                            shared.dialThread(),
                            channel -> new OutgoingPeer(
                                    channel,
                                    new PeerHello(lane, id, shared.admission().pass(false)),
                                    writer.thread(),
                                    attempt,
                                    timeouts,
                                    earlierTimeouts),
                            attempt::onDialed);
        }
    }

    void forget() {
        forgotten = true;
        clearQueue();
        if (connection != null) {
            connection.close();
        }
    }

    /** Brings the events of one connection to the loop. */
    private final class Attempt implements OutgoingPeer.Events {
        private boolean ended;

        void onDialed(Dialer.Result result) {
            shared.loop().execute(() -> {
                timeoutsInARow += result == Dialer.Result.NO_ANSWER ? 1 : 0;
                if (result != Dialer.Result.ACCEPTED) {
                    inDoubt = false;
                    redialMillis = REDIAL_MILLIS;
                    end();
                }
                if (!forgotten && result == Dialer.Result.ACCEPTED) {
                    shared.listener().onConnected(address);
                } else if (!forgotten && result == Dialer.Result.REFUSED) {
                    shared.listener().onRefused(address);
                }
            });
        }

        @Override
        public void onOpen(OutgoingPeer opened) {
            shared.loop().execute(() -> {
                if (forgotten || ended) {
                    opened.close();
                } else {
                    connection = opened;
                    timeoutsInARow = 0;
                    dialing = false;
                    inDoubt = false;
                    redialMillis = REDIAL_MILLIS;
                    flush();
                }
            });
        }

        @Override
        public void onEnded(boolean closedByPeer, boolean timedOut) {
            shared.loop().execute(() -> {
                timeoutsInARow += timedOut ? 1 : 0;
                end();
                if (closedByPeer && !forgotten && lane == Lane.CONTROL) {
                    shared.listener().onClosed(address);
                }
            });
        }

        private void end() {
            if (ended) {
                return;
            }
            ended = true;
            clearQueue();
            if (connection != null) {
                connection = null;
                // A refusal is how the node learns that the process has gone. A dying one may still accept, once.
                inDoubt = lane == Lane.CONTROL;
                if (inDoubt) {
                    connect();
                }
            } else {
                var _ = shared.loop().events().schedule(this::allowRedial, redialMillis, TimeUnit.MILLISECONDS);
                redialMillis = Math.min(2 * redialMillis, LONGEST_REDIAL_MILLIS);
            }
        }

        private void allowRedial() {
            dialing = false;
            if (inDoubt || !queue.isEmpty()) {
                connect();
            }
        }
    }
}
