package io.twinlog.simulation;

import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.RaftCodec;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Table;
import java.util.Arrays;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;

/** Makes the folder of a stopped node look as release 0.4 left its own. */
public final class OldFolders {
    private static final byte[] IDENTITY = {0, 'i'};
    private static final byte[] HEADER = {StoreKeys.CLUSTER, 'h'};
    private static final byte[] TIME = {StoreKeys.ENGINE, 'w'};

    private OldFolders() {}

    /** The log stays as it is, so the tables should be flushed at each entry. */
    public static void age(SimulatedNode node) {
        byte[] identity =
                Objects.requireNonNull(node.logDisk().rows().get(IDENTITY)).clone();
        identity[0] = FeatureLevel.RELEASE_0_4;
        node.logDisk().tamper(IDENTITY, identity);
        byte[] header = node.tableDisk().rows().get(HEADER);
        if (header != null) {
            node.tableDisk().tamper(HEADER, withoutLineage(header));
        }
        node.tableDisk().tamper(TIME, null);
    }

    private static byte[] withoutLineage(byte[] header) {
        ByteSource in = new ByteSource(header);
        in.skip(Long.BYTES);
        var _ = RaftCodec.readConfiguration(in);
        var _ = ClusterConfig.read(in);
        return Arrays.copyOf(header, header.length - in.remaining());
    }

    /** Releases up to 0.6 stored the schema with no checksum. */
    public static void unsealSchema(SimulatedNode node) {
        Map<byte[], byte[]> tables = new TreeMap<>(
                node.tableDisk().rows().subMap(new byte[] {StoreKeys.ENGINE, 't'}, new byte[] {StoreKeys.ENGINE, 'u'}));
        tables.forEach((key, row) -> node.tableDisk()
                .tamper(key, Arrays.copyOf(row, Table.read(new ByteSource(row)).encodedBytes())));
    }
}
