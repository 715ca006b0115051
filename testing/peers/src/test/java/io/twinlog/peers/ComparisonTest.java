package io.twinlog.peers;

import static org.assertj.core.api.Assertions.assertThat;

import com.hazelcast.config.Config;
import com.hazelcast.config.JoinConfig;
import com.hazelcast.spi.properties.ClusterProperty;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

@Timeout(300)
class ComparisonTest {
    @Test
    void hazelcastIsKeptOnLoopback() {
        Config config = HazelcastMember.config(7000, 3, 0);
        assertThat(config.getProperty(ClusterProperty.PHONE_HOME_ENABLED.getName()))
                .isEqualTo("false");
        assertThat(config.getProperty(ClusterProperty.DISCOVERY_SPI_ENABLED.getName()))
                .isEqualTo("false");
        assertThat(config.getProperty(ClusterProperty.SOCKET_BIND_ANY.getName()))
                .isEqualTo("false");
        JoinConfig join = config.getNetworkConfig().getJoin();
        assertThat(join.isAutoDetectionEnabled()).isFalse();
        assertThat(join.getMulticastConfig().isEnabled()).isFalse();
        assertThat(join.getTcpIpConfig().getMembers()).hasSize(3).allMatch(member -> member.startsWith("127.0.0.1:"));
    }

    /** The other two stores are programs that the build does not bring. */
    @ParameterizedTest
    @EnumSource(names = {"AERON", "JRAFT", "HAZELCAST"})
    void aLibraryPassesTheCheckerAndIsDrawn(Peer peer, @TempDir Path folder) {
        Path chart = folder.resolve("chart.svg");
        int exitCode = Comparison.command()
                .execute(
                        "--stores=" + peer,
                        "--dir=" + folder,
                        "--peak",
                        "--nodes=1",
                        "--seconds=1",
                        "--devices=1000",
                        "--users=100",
                        "--chart=" + chart);
        assertThat(exitCode).isZero();
        assertThat(chart).content().contains(peer.title(), "<circle");
    }
}
