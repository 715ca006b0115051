package io.twinlog.simulation.faults;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.ports.Lane;
import io.twinlog.simulation.SimulatedClient;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.PeerPort;
import io.twinlog.simulation.world.Proxy;
import io.twinlog.simulation.world.Socket;
import io.twinlog.simulation.world.Trace;
import java.util.List;

/** Cuts, bad links, and the troubles of clients. */
final class NetworkFaults {
    private final SimulatedCluster cluster;
    private final Network network;
    private final Trace trace;
    private final Dice dice;
    private final Episodes episodes;
    private final Network.Weather usual;

    NetworkFaults(SimulatedCluster cluster, Dice dice, Episodes episodes) {
        this.cluster = cluster;
        this.network = cluster.network();
        this.trace = cluster.world().trace();
        this.dice = dice;
        this.episodes = episodes;
        this.usual = network.weather();
    }

    void partition(List<SimulatedNode> side) {
        List<SimulatedNode> rest = cluster.nodesExcept(side);
        switch (dice.nextInt(7)) {
            case 0 -> cutOneWay(side, rest);
            case 1 -> cutOneWay(rest, side);
            case 2 -> {
                List<SimulatedNode> beyondBridge = dice.some(rest, Math.max(0, rest.size() - 1));
                cutOneWay(side, beyondBridge);
                cutOneWay(beyondBridge, side);
            }
            case 3 -> {
                cluster.isolate(side);
                cluster.isolate(dice.some(rest, rest.size() / 2));
            }
            case 4 ->
                cluster.nodes()
                        .forEach(from -> cutOneWay(List.of(from), dice.some(cluster.nodes(), 1 + rest.size() / 3)));
            default -> cluster.isolate(side);
        }
        episodes.endLater(cluster::heal);
    }

    private void cutOneWay(List<SimulatedNode> senders, List<SimulatedNode> receivers) {
        trace.note("* nothing from {} reaches {}", senders, receivers);
        senders.forEach(from -> receivers.forEach(to -> network.cutOneWay(from.host(), to.host())));
    }

    void reject(List<SimulatedNode> side) {
        List<SimulatedNode> rest = cluster.nodesExcept(side);
        boolean resetOpenOnes = dice.chance(0.7);
        reject(rest, side, resetOpenOnes);
        if (dice.nextBoolean()) {
            reject(side, rest, resetOpenOnes);
        }
        episodes.endLater(cluster::heal);
    }

    private void reject(List<SimulatedNode> callers, List<SimulatedNode> called, boolean resetOpenOnes) {
        trace.note("* a firewall rejects connections from {} to {}", callers, called);
        callers.forEach(from -> called.forEach(to -> network.reject(from.host(), to.host(), resetOpenOnes)));
    }

    /** They die once the other nodes have had time to connect through them, and may take the way out with them. */
    void interposeProxies(List<SimulatedNode> side, Runnable onDeath) {
        Proxy proxy = dice.pick(List.of(Proxy.ORDINARY, Proxy.TRANSPARENT, Proxy.ROUTER));
        trace.note("* a proxy that is {} stands in front of {}", proxy, side);
        for (SimulatedNode node : side) {
            network.setProxy(node.host(), proxy);
            if (node.running()) {
                node.life().peers().dropConnections();
            }
        }
        episodes.endLater(() -> {
            trace.note("* the proxies of {} die", side);
            side.forEach(node -> network.stopProxy(node.host()));
            if (dice.chance(0.7)) {
                reject(side, cluster.nodesExcept(side), true);
            }
            episodes.endLater(cluster::heal);
            onDeath.run();
        });
    }

    void mute(List<SimulatedNode> nodes) {
        cutOneWay(nodes, cluster.nodesExcept(nodes));
        episodes.endLater(cluster::heal);
    }

    /** Some clients lose this side too, and so move on while others stay. */
    void splitWithClients(List<SimulatedNode> side) {
        cluster.isolate(side);
        for (SimulatedClient client :
                dice.some(cluster.clients(), (cluster.clients().size() + 1) / 2)) {
            trace.note("* client {} is cut off from {}", client.task().host(), side);
            side.forEach(node -> network.cut(client.task().host(), node.host()));
            client.openSockets().forEach(socket -> socket.sever(0));
        }
        episodes.endLater(cluster::heal);
    }

    void blockLane(SimulatedNode node, Lane lane) {
        PeerPort port = node.life().peers();
        trace.note("* {} can send nothing on lane {}", node, lane);
        port.setBlocked(lane, true);
        episodes.endLater(() -> {
            trace.note("* {} can send on lane {} again", node, lane);
            port.setBlocked(lane, false);
        });
    }

    void dropConnections(SimulatedNode node) {
        trace.note("* the connections to {} break", node);
        node.life().peers().dropConnections();
    }

    void worsenLinks() {
        Network.Weather storm = new Network.Weather(
                dice.spread(usual.longestDelay(), 100 * MILLISECOND),
                dice.nextDouble(0.3),
                dice.nextDouble(0.2),
                dice.nextDouble(0.2));
        trace.note("* the links turn bad: {}", storm);
        network.setWeather(storm);
        episodes.endLater(() -> {
            trace.note("* the links recover");
            network.setWeather(usual);
        });
    }

    void troubleClient(List<SimulatedNode> nodes) {
        SimulatedClient client = dice.pick(cluster.clients());
        long duration = episodes.anyDuration();
        switch (dice.nextInt(5)) {
            case 0 -> {
                trace.note("* client {} is frozen for {} ms", client.task().host(), duration / MILLISECOND);
                client.task().pause();
                episodes.endAfter(duration, client.task()::resume);
            }
            case 1 -> {
                trace.note("* client {} is cut off from {}", client.task().host(), nodes);
                nodes.forEach(node -> network.cut(client.task().host(), node.host()));
                episodes.endAfter(duration, cluster::heal);
            }
            case 2 -> {
                trace.note(
                        "* the connections of client {} stall for {} ms",
                        client.task().host(),
                        duration / MILLISECOND);
                client.openSockets().forEach(socket -> anyEnd(socket).stall(duration));
            }
            case 3 -> {
                trace.note("* the connections of client {} break", client.task().host());
                client.openSockets().forEach(socket -> anyEnd(socket).sever(dice.nextBoolean() ? 0 : duration));
            }
            default -> {
                trace.note(
                        "* the next replies to client {} are lost",
                        client.task().host());
                for (Socket socket : client.openSockets()) {
                    socket.otherEnd().stall(duration);
                    cluster.world().after(duration - 1, () -> socket.otherEnd().sever(0));
                }
            }
        }
    }

    private Socket anyEnd(Socket socket) {
        return dice.nextBoolean() ? socket : socket.otherEnd();
    }
}
