package io.twinlog.server.clients;

import io.netty.channel.EventLoop;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.node.sessions.Worker;
import io.twinlog.ports.Authenticator;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.server.transport.SeatLinks;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Makes clients that open a session on one of this node's workers, and dial only the other nodes. Safe on any thread. */
public final class OwnClients {
    private static final Logger LOG = LoggerFactory.getLogger(OwnClients.class);

    private final String ownAddress;
    private final List<String> addresses;
    private final List<Worker> workers;
    private final Authenticator authenticator;
    private final SeatLinks otherNodes;
    private final AtomicInteger sessions = new AtomicInteger();

    public OwnClients(
            ClusterSettings cluster, List<Worker> workers, Authenticator authenticator, SeatLinks otherNodes) {
        this.ownAddress = cluster.self().address();
        this.addresses = Stream.concat(
                        Stream.of(ownAddress), cluster.seats().stream().map(Seat::address))
                .distinct()
                .toList();
        this.workers = workers;
        this.authenticator = authenticator;
        this.otherNodes = otherNodes;
    }

    /** For a client that reads from this node. Connect it with a {@link #driverOn driver} from here. */
    public Options options() {
        return Twinlog.options(addresses).readFrom(List.of(ownAddress));
    }

    /**
     * Makes the driver of one client, whose event thread is then this one. It works for the node's callers, so an error in that work
     * is logged, and never reaches the handler that would stop the node.
     */
    public Driver driverOn(EventLoop thread) {
        return driverOn(thread, error -> LOG.error("The work for one caller failed unexpectedly", error));
    }

    /** The same for an application's client, whose errors go to its threads' handlers. */
    public Driver applicationsDriverOn(EventLoop thread) {
        return driverOn(thread, null);
    }

    private Driver driverOn(EventLoop thread, @Nullable Consumer<Throwable> onError) {
        return new LoopDriver(thread, (address, listener) -> connect(address, thread, listener)) {
            @Override
            public void report(Throwable error) {
                if (onError == null) {
                    super.report(error);
                } else {
                    onError.accept(error);
                }
            }

            @Override
            public boolean hasDetourThrough(String address) {
                return !address.equals(ownAddress);
            }

            @Override
            public Link detour(String address, Link.Listener listener) {
                return otherNodes.connect(address, Wire.DETOUR_MAGIC, thread, listener);
            }
        };
    }

    private Link connect(String address, EventLoop thread, Link.Listener listener) {
        if (!address.equals(ownAddress)) {
            return otherNodes.connect(address, Wire.MAGIC, thread, listener);
        }
        Worker worker = workers.get(Math.floorMod(sessions.getAndIncrement(), workers.size()));
        return new SessionLink(worker, authenticator, thread, listener);
    }
}
