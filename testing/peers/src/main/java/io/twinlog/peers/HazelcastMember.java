package io.twinlog.peers;

import com.hazelcast.config.Config;
import com.hazelcast.config.JoinConfig;
import com.hazelcast.config.MapConfig;
import com.hazelcast.config.MetadataPolicy;
import com.hazelcast.config.NetworkConfig;
import com.hazelcast.core.Hazelcast;
import java.io.IOException;
import java.util.Map;
import java.util.stream.IntStream;

/** One process of the Hazelcast peer: an embedded member, and a port on which it takes batches of claims. */
public final class HazelcastMember {
    private static final String LOOPBACK = "127.0.0.1";

    /** Left to itself, Hazelcast reports to its maker, asks clouds' metadata addresses and listens everywhere. */
    private static final Map<String, String> ON_LOOPBACK = Map.of(
            "hazelcast.phone.home.enabled", "false",
            "hazelcast.discovery.enabled", "false",
            "hazelcast.socket.bind.any", "false",
            "hazelcast.local.localAddress", LOOPBACK);

    /** Few threads, since all the members share one machine, and nothing that only watches. */
    private static final Map<String, String> FOR_SPEED = Map.of(
            "hazelcast.wait.seconds.before.join", "0",
            "hazelcast.health.monitoring.level", "OFF",
            "hazelcast.slow.operation.detector.enabled", "false",
            "hazelcast.operation.thread.count", "2",
            "hazelcast.operation.generic.thread.count", "2",
            "hazelcast.operation.response.thread.count", "0",
            "hazelcast.io.thread.count", "1",
            "hazelcast.socket.receive.buffer.size", "1024",
            "hazelcast.socket.send.buffer.size", "1024",
            "hazelcast.socket.buffer.direct", "true");

    private HazelcastMember() {}

    /** The arguments are the first port, the number of members, and this member's number from zero. */
    public static void main(String[] arguments) throws IOException {
        int firstPort = Integer.parseInt(arguments[0]);
        int self = Integer.parseInt(arguments[2]);
        Config config = config(firstPort, Integer.parseInt(arguments[1]), self);
        HazelcastTables tables = new HazelcastTables(Hazelcast.newHazelcastInstance(config));
        FramedSocket.serve(FramedClaims.port(firstPort, self), tables::apply);
    }

    static Config config(int firstPort, int members, int self) {
        Config config = new Config().setClusterName("claims-" + firstPort);
        ON_LOOPBACK.forEach(config::setProperty);
        FOR_SPEED.forEach(config::setProperty);
        config.setProperty("hazelcast.initial.min.cluster.size", String.valueOf(members));
        // One partition a member, so that a batch of claims falls into few and large operations.
        config.setProperty("hazelcast.partition.count", String.valueOf(members));
        config.getMetricsConfig().setEnabled(false);
        config.getJetConfig().setEnabled(false);

        NetworkConfig network =
                config.getNetworkConfig().setPort(firstPort + 2 * self).setPortAutoIncrement(false);
        network.getInterfaces().setEnabled(true).addInterface(LOOPBACK);
        JoinConfig join = network.getJoin();
        join.getAutoDetectionConfig().setEnabled(false);
        join.getMulticastConfig().setEnabled(false);
        join.getTcpIpConfig()
                .setEnabled(true)
                .setMembers(IntStream.range(0, members)
                        .mapToObj(member -> LOOPBACK + ":" + (firstPort + 2 * member))
                        .toList());

        // A majority of the members hold each row before it is answered, as with the other stores.
        config.addMapConfig(new MapConfig("*")
                .setBackupCount(Math.min(members / 2, MapConfig.MAX_BACKUP_COUNT))
                .setStatisticsEnabled(false)
                .setMetadataPolicy(MetadataPolicy.OFF));
        config.getReplicatedMapConfig(HazelcastTables.USERS).setStatisticsEnabled(false);
        config.getSerializationConfig().addDataSerializableFactory(RecordSwap.FACTORY, _ -> new RecordSwap());
        return config;
    }
}
