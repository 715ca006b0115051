package io.twinlog.core.node;

import io.twinlog.core.cluster.Cluster;
import io.twinlog.core.cluster.MemoryMachine;
import io.twinlog.core.engine.Engine;
import io.twinlog.core.integrity.DiskChecksum;
import io.twinlog.core.integrity.Integrity;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.port.ClientConnection;
import io.twinlog.core.port.PeerNetwork;
import io.twinlog.core.port.Ports;
import io.twinlog.core.port.Store;
import io.twinlog.core.state.DiskState;
import io.twinlog.core.transactions.PrebuiltCall;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.Wire;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;

/**
 * A whole node, driven by one thread. The driver delivers whatever has arrived to the three listeners, calls
 * {@link #poll}, sends what was queued, and sleeps until more arrives or the time that {@code poll} returned is up.
 */
public final class Node implements ClientConnection.Listener, AutoCloseable {
    private final String name;
    private final Cluster cluster;
    private final Engine engine;
    private final Integrity integrity;
    private final DiskState disk = new DiskState();
    /** The protocol version of each open connection. */
    private final Map<ClientConnection, Integer> versions = new LinkedHashMap<>();

    private long announcedRoster;
    private AdminHandler admin = (_, _, _) -> {
        throw ErrorCode.BAD_REQUEST.failure("this node takes no operator's requests");
    };

    public Node(NodeSettings settings, Ports ports) {
        name = settings.cluster().self().name();
        DiskChecksum diskChecksum = new DiskChecksum(disk);
        cluster = new Cluster(settings.cluster(), ports, diskChecksum, new ToEngine());
        engine = new Engine(settings.engine(), ports, cluster, disk);
        integrity = new Integrity(
                cluster, ports, !settings.cluster().replica(), diskChecksum, engine::memory, engine::mark);
    }

    public PeerNetwork.Listener peers() {
        return cluster;
    }

    public ClientConnection.Listener clients() {
        return this;
    }

    public Store.Listener stores() {
        return cluster;
    }

    public Cluster cluster() {
        return cluster;
    }

    public Engine engine() {
        return engine;
    }

    public DiskState disk() {
        return disk;
    }

    public Integrity integrity() {
        return integrity;
    }

    public void onAdmin(AdminHandler handler) {
        admin = handler;
    }

    /** Whether it is up and caught up in both groups, and has applied the registration of a lock manager. */
    public boolean ready() {
        return cluster.ready() && engine.isWhole();
    }

    /** The first thing that {@link #poll} does, for a driver that wants the answers before it delivers more requests. */
    public void applyCommitted() {
        cluster.poll();
    }

    /** Ends a pass. Returns the nanoseconds until the next is due; zero means at once. */
    public long poll() {
        applyCommitted();
        long wait = engine.poll();
        wait = Math.min(wait, cluster.poll());
        wait = Math.min(wait, integrity.poll());
        announceSeats();
        return Math.max(0, Math.min(wait, engine.waitNanos()));
    }

    @Override
    public void onArrivals(ClientConnection connection, List<Arrival> arrivals) {
        int from = 0;
        for (int i = 0; i < arrivals.size(); i++) {
            // Looking into a prebuilt call here would fetch it from another core, one at a time.
            if (arrivals.get(i) instanceof PrebuiltCall) {
                continue;
            }
            Request request = arrivals.get(i).request();
            if (request instanceof Request.Hello hello) {
                if (!greet(connection, hello)) {
                    return;
                }
                from = i + 1;
            } else if (request instanceof Request.Call call && call.command() instanceof Command.Admin command) {
                engine.onArrivals(connection, arrivals.subList(from, i));
                administer(connection, call.sequence(), command);
                from = i + 1;
            }
        }
        engine.onArrivals(connection, from == 0 ? arrivals : arrivals.subList(from, arrivals.size()));
    }

    @Override
    public void onClosed(ClientConnection connection) {
        versions.remove(connection);
        admin.onClosed(connection);
        engine.onClosed(connection);
    }

    private boolean greet(ClientConnection connection, Request.Hello hello) {
        int version = Math.min(hello.highestVersion(), Wire.HIGHEST_VERSION);
        long clusterId = cluster.clusterId();
        String problem = "";
        if (version < Math.max(hello.lowestVersion(), Wire.LOWEST_VERSION)) {
            problem = "speaks protocol versions %d to %d, and the client %d to %d"
                    .formatted(
                            Wire.LOWEST_VERSION, Wire.HIGHEST_VERSION, hello.lowestVersion(), hello.highestVersion());
        } else if (hello.clusterId() != 0 && clusterId != 0 && hello.clusterId() != clusterId) {
            problem = "belongs to cluster %016x, and the client to %016x".formatted(clusterId, hello.clusterId());
        }
        if (!problem.isEmpty()) {
            connection.send(new Reply.Rejected(ErrorCode.INCOMPATIBLE, "node " + name + " " + problem));
            connection.close();
            return false;
        }
        versions.put(connection, version);
        welcome(connection, version);
        engine.onConnected(connection, version);
        return true;
    }

    private void welcome(ClientConnection connection, int version) {
        connection.send(new Reply.Welcome(version, cluster.clusterId(), name, cluster.seatAddresses()));
    }

    /** A client that knew only the old seats would be lost once those are gone. */
    private void announceSeats() {
        if (announcedRoster != cluster.rosterRevision()) {
            announcedRoster = cluster.rosterRevision();
            versions.forEach(this::welcome);
        }
    }

    private void administer(ClientConnection connection, long sequence, Command.Admin command) {
        try {
            admin.handle(connection, sequence, command);
        } catch (Failure failure) {
            connection.send(new Reply.Failed(sequence, engine.epoch(), failure.code(), failure.getMessage()));
        }
    }

    @Override
    public void close() {
        cluster.close();
        engine.close();
    }

    /** The logs and the engine each need the other to be made, so the logs get this stand-in. */
    private final class ToEngine implements MemoryMachine {
        @Override
        public void clear(long epoch, long hashSeed) {
            engine.clear(epoch, hashSeed);
            integrity.onMemoryCleared();
        }

        @Override
        public void apply(long index, byte[] entry) {
            engine.apply(index, entry);
            integrity.onApplied();
        }

        @Override
        public void readCopy(byte[] cursor, Consumer<CopyPart> done) {
            engine.readCopy(cursor, done);
        }

        @Override
        public void installCopy(CopyPart part) {
            engine.installCopy(part);
            integrity.onCopyPart(part.next() == null);
        }

        @Override
        public void onMessage(String fromAddress, byte[] message) {
            if (!integrity.onMessage(fromAddress, message)) {
                engine.onMessage(fromAddress, message);
            }
        }
    }
}
