package io.twinlog.measure.zones;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatIllegalArgumentException;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.LocalSecurity;
import io.twinlog.launcher.NodeSpec;
import io.twinlog.protocol.ColumnType;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import picocli.CommandLine;

@Timeout(300)
class ZoneNetworkTest {
    private static final int ROW_BYTES = 200_000;

    private static ZoneOptions parse(String arguments) {
        ZoneOptions options = CommandLine.populateCommand(new ZoneOptions(), arguments.split(" ", -1));
        options.validate();
        return options;
    }

    /** The node is in the first zone, so only the rows of a client elsewhere cross. */
    @Test
    @EnabledOnOs(OS.LINUX)
    void aClientStandsInTheZoneThatItWasGiven(@TempDir Path folder) {
        LocalSecurity security = LocalSecurity.create(folder, ZoneNetwork.HOSTS);
        List<NodeSpec> nodes = List.of(NodeSpec.onLoopback(1).getFirst().withFlags(security.flags()));
        try (ZoneNetwork network = new ZoneNetwork(parse("--round-trip-ms 2"), nodes, folder, security);
                LocalCluster cluster = LocalCluster.up(folder, network.nodes());
                Twinlog near = network.connectBroker(cluster.client().timeout(Duration.ofMinutes(1)), 0);
                Twinlog far = network.connectBroker(cluster.client().timeout(Duration.ofMinutes(1)), 1)) {
            near.tables().create(memoryTable("rows").key("id", ColumnType.INT64).column("data", ColumnType.BYTES));

            near.put("rows", with("id", 1).and("data", new byte[ROW_BYTES]));
            assertThat(network.zones.bytesBetween()).isLessThan(ROW_BYTES);

            far.put("rows", with("id", 2).and("data", new byte[ROW_BYTES]));
            assertThat(network.zones.bytesBetween()).isGreaterThan(ROW_BYTES);
        }
    }

    @ParameterizedTest
    @ValueSource(
            strings = {
                "--round-trip-ms -1",
                "--round-trip-ms NaN",
                "--loss-percent 1",
                "--round-trip-ms 1 --between 1-5=2",
                "--round-trip-ms 1 --between 1-2=-2",
                "--stall-ms 500 --stall-every-ms 500"
            })
    void aBadOptionIsNamed(String arguments) {
        assertThatIllegalArgumentException().isThrownBy(() -> parse(arguments)).withMessageStartingWith("--");
    }
}
