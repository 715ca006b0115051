package io.twinlog.simulation;

import io.twinlog.protocol.ByteSource;

/** What a node's disk says of itself, flushed or not. Each is zero while the disk has none. */
public record StoredIdentity(int level, long clusterId) {
    private static final byte[] KEY = {0, 'i'};

    public static StoredIdentity of(SimulatedNode node) {
        byte[] stored = node.logDisk().rows().get(KEY);
        if (stored == null) {
            return new StoredIdentity(0, 0);
        }
        ByteSource in = new ByteSource(stored);
        int level = in.readByte();
        // The disk's own id comes before the bootstrap configuration.
        in.skip(Long.BYTES);
        return new StoredIdentity(level, in.readBoolean() ? in.readLong() : 0);
    }
}
