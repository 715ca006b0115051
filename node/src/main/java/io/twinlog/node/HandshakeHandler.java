package io.twinlog.node;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.roles.Cluster;
import io.twinlog.node.leader.ClientLink;
import io.twinlog.node.replica.Engine;
import io.twinlog.node.sessions.HandedCall;
import io.twinlog.node.sessions.LoopRequests;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.diskrows.DiskReader;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.MemoryState;
import java.util.List;
import java.util.function.Consumer;

/** Takes hellos and operators' requests from the workers, and passes the rest on to the engine. */
final class HandshakeHandler implements LoopRequests {
    private final Seat self;
    private final Cluster cluster;
    private final Engine engine;
    private final DiskState disk;
    private long announcedConfig;
    private int announcedVersion;
    private boolean announcedPair;
    private AdminHandler admin = (_, _, _) -> {
        throw ErrorCode.BAD_REQUEST.failure("this node takes no operator's requests");
    };

    HandshakeHandler(Seat self, Cluster cluster, Engine engine, DiskState disk) {
        this.disk = disk;
        this.self = self;
        this.cluster = cluster;
        this.engine = engine;
    }

    void onAdmin(AdminHandler handler) {
        admin = handler;
    }

    @Override
    public void onRequest(ClientConnection connection, Request request) {
        if (request instanceof Request.Hello hello) {
            greet(connection, hello);
        } else {
            engine.onRequest(connection, request);
        }
    }

    private void greet(ClientConnection connection, Request.Hello hello) {
        int version = Math.min(hello.highestVersion(), highestVersion());
        long clusterId = cluster.clusterId();
        String problem = "";
        if (version < Math.max(hello.lowestVersion(), Wire.LOWEST_VERSION)) {
            problem = noCommonVersion(hello.lowestVersion(), hello.highestVersion());
        } else if (hello.clusterId() != 0
                && clusterId != 0
                && hello.clusterId() != clusterId
                && hello.clusterId() != cluster.sharedId()) {
            problem = "belongs to cluster %016x, and the client to %016x".formatted(clusterId, hello.clusterId());
        }
        if (problem.isEmpty()) {
            welcome(connection, hello.highestVersion());
            engine.onWelcomed(connection, hello.highestVersion());
        } else {
            reject(connection, problem);
        }
    }

    private String noCommonVersion(int clientsLowest, int clientsHighest) {
        return "speaks protocol versions %d to %d, and the client %d to %d%s"
                .formatted(
                        Wire.LOWEST_VERSION,
                        highestVersion(),
                        clientsLowest,
                        clientsHighest,
                        clientsHighest < Wire.LOWEST_VERSION ? "; upgrade the client to 0.7.0 or later" : "");
    }

    private void reject(ClientConnection connection, String problem) {
        connection.send(new Reply.Rejected(ErrorCode.INCOMPATIBLE, "node " + cluster.name() + " " + problem));
        connection.close();
    }

    /** A call may be sent again to any later lock manager, so clients may use only what every seat understands. */
    private int highestVersion() {
        if (cluster.featureLevel() >= FeatureLevel.RELEASE_0_9) {
            return Wire.RELEASE_0_9_VERSION;
        }
        return cluster.featureLevel() >= FeatureLevel.RELEASE_0_8 ? Wire.RELEASE_0_8_VERSION : Wire.LOWEST_VERSION;
    }

    private void welcome(ClientConnection connection, int clientsVersion) {
        Seat own = cluster.seats().stream()
                .filter(seat -> seat.name().equals(self.name()))
                .findFirst()
                .orElse(self);
        int version = Math.min(clientsVersion, highestVersion());
        Reply.Welcome.Site site = (isPaired() || isBlank()) && version >= Wire.RELEASE_0_8_VERSION
                ? new Reply.Welcome.Site(cluster.clusterId(), cluster.provenEpoch(), !isPaired())
                : null;
        connection.send(new Reply.Welcome(
                version, cluster.sharedId(), own.name(), cluster.seatAddresses(), own.address(), site));
    }

    private boolean isPaired() {
        return Generations.of(cluster.provenEpoch()) > 0 || disk.hasOtherSite(cluster.clusterId());
    }

    /** A node that is behind, or a read replica, cannot tell. The store's own tables begin with an underscore. */
    private boolean isBlank() {
        return disk.epoch() != 0
                && disk.epoch() == cluster.provenEpoch()
                && disk.schema().tables().stream()
                        .allMatch(table -> table.name().startsWith("_"));
    }

    boolean isAt(String address) {
        return self.address().equals(address)
                || cluster.seats().stream()
                        .anyMatch(seat -> seat.name().equals(self.name())
                                && seat.address().equals(address));
    }

    /** A client that knew only the old seats would be lost once those are gone. It also learns of a finished upgrade. */
    void announceSeats() {
        if (announcedConfig != cluster.configRevision()
                || announcedVersion != highestVersion()
                || announcedPair != isPaired()) {
            announcedPair = isPaired();
            announcedConfig = cluster.configRevision();
            announcedVersion = highestVersion();
            for (ClientLink link : List.copyOf(engine.links())) {
                welcome(link.connection(), link.protocolVersion());
            }
        }
    }

    @Override
    public boolean onCall(ClientConnection connection, HandedCall call) {
        if (!(call.request().command() instanceof Command.Admin command)) {
            return engine.onCall(connection, call);
        }
        long sequence = call.request().sequence();
        try {
            admin.handle(connection, sequence, command);
        } catch (Failure failure) {
            connection.send(new Reply.Failed(sequence, engine.epoch(), failure.code(), failure.getMessage()));
        }
        return false;
    }

    @Override
    public void onClosed(ClientConnection connection) {
        admin.onClosed(connection);
        engine.onClosed(connection);
    }

    @Override
    public void fetch(List<FetchRequest> wanted, DiskReader.Asker asker, Consumer<List<FetchResult>> done) {
        engine.fetch(wanted, asker, done);
    }

    @Override
    public void whenCurrent(MemoryState memory, Runnable action) {
        engine.whenCurrent(memory, action);
    }
}
