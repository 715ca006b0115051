package io.twinlog.simulation;

import io.twinlog.cluster.ClusterSettings.Sizes;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Makes the folder of a stopped node look as release 0.4 left its own. */
public final class OldFolders {
    /** For the clusters whose folders are changed here, since their logs stay as they are. */
    public static final Sizes FLUSHING_EACH_ENTRY = new Sizes(1 << 20, 1 << 16, 1 << 20, 1 << 20, 1, 1 << 20);

    private static final byte[] IDENTITY = {0, 'i'};
    private static final byte[] HEADER = {StoreKeys.CLUSTER, 'h'};
    private static final byte[] SCHEMA = {StoreKeys.ENGINE, 's'};
    private static final byte[] TIME = {StoreKeys.ENGINE, 'w'};

    private OldFolders() {}

    public static void age(SimulatedNode node) {
        setLevel(node, FeatureLevel.RELEASE_0_4);
        byte[] header = node.tableDisk().rows().get(HEADER);
        if (header != null) {
            node.tableDisk().tamper(HEADER, withoutLineage(header));
        }
        node.tableDisk().tamper(TIME, null);
    }

    public static void setLevel(SimulatedNode node, int level) {
        byte[] identity =
                Objects.requireNonNull(node.logDisk().rows().get(IDENTITY)).clone();
        identity[0] = (byte) level;
        node.logDisk().tamper(IDENTITY, identity);
    }

    private static byte[] withoutLineage(byte[] header) {
        ByteSource in = new ByteSource(header);
        in.skip(Long.BYTES);
        var _ = RaftCodec.readConfiguration(in);
        var _ = ClusterConfig.read(in);
        return Arrays.copyOf(header, header.length - in.remaining());
    }

    /** Release 0.5 stored the schema with no identities. */
    public static void forgetIdentities(SimulatedNode node) {
        Schema stored = Schema.read(
                new ByteSource(Objects.requireNonNull(node.tableDisk().rows().get(SCHEMA))));
        node.tableDisk().tamper(SCHEMA, stored.with(Identities.NONE).encode());
        setLevel(node, FeatureLevel.RELEASE_0_5);
    }

    /** Releases up to 0.6 stored the schema with no checksum. */
    public static void unsealSchema(SimulatedNode node) {
        Map<byte[], byte[]> tables = new TreeMap<>(
                node.tableDisk().rows().subMap(new byte[] {StoreKeys.ENGINE, 't'}, new byte[] {StoreKeys.ENGINE, 'u'}));
        tables.forEach((key, row) -> node.tableDisk()
                .tamper(key, Arrays.copyOf(row, Table.read(new ByteSource(row)).encodedBytes())));
    }
}
