package io.twinlog.simulation.mqtt;

import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.world.Dice;
import java.util.List;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A broker with one device has lost touch with the cluster, for longer than its lease. */
class CutOffBrokerTest {
    private final SimulatedCluster cluster = SimulatedCluster.start(1, 3);
    private final Fleet fleet = new Fleet(cluster, new Dice(1));
    private final FleetOperator operator = new FleetOperator(fleet);
    private ClientSocket stranded;

    @BeforeEach
    void cutOff() {
        operator.setUp(List.of("ada", "bob"));
        fleet.sites.forEach(Site::start);
        cluster.runFor(5 * SECOND);
        Site away = fleet.sites.getFirst();
        stranded = connect("pump", away);
        assertThat(stranded.isLive()).isTrue();
        cluster.nodes()
                .forEach(node -> cluster.network().cut(away.process().task.host(), node.host()));
        cluster.runFor(10 * SECOND);
    }

    @AfterEach
    void close() {
        cluster.close();
    }

    private ClientSocket connect(String clientId, Site site) {
        ClientSocket socket = new Device(fleet, new Dice(2), clientId, "ada").connect(site, false);
        cluster.await("it is answered", () -> socket.acceptedAt != 0 || socket.isClosed);
        return socket;
    }

    @Test
    @KnownBug(journal = "a-cut-off-broker-keeps-its-devices", failsWith = "the disabled user's connection")
    void aDisabledUserLosesItsConnection() {
        operator.change("ada", "key", false);
        operator.awaitChanges();
        cluster.runFor(10 * SECOND);

        assertThat(stranded.isLive()).as("the disabled user's connection").isFalse();
    }

    @Test
    @KnownBug(journal = "a-cut-off-broker-keeps-its-devices", failsWith = "the connections under a limit of one")
    void itsDeviceKeepsItsPlaceUnderALimit() {
        operator.limit(1);
        cluster.runFor(2 * SECOND);

        assertThat(List.of(stranded, connect("valve", fleet.sites.getLast())))
                .filteredOn(ClientSocket::isLive)
                .as("the connections under a limit of one")
                .hasSize(1);
    }
}
