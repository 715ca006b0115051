package io.twinlog.server.storage;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.state.ChangePosition;

/**
 * Where a full backup stands in its cluster's change log.
 *
 * @param unsettledCommits it also holds so many commits after that position, whose versions its node did not yet know
 * @param expiryMillis when it was taken, by the clock that expires rows; zero if its node could not tell
 */
public record BackupPosition(long clusterId, ChangePosition settled, int unsettledCommits, long expiryMillis) {
    /** Its file in the checkpoint. The name sorts first, so that it is the backup's first part. */
    static final String FILE = "0-POSITION";

    byte[] encode() {
        return settled.write(new ByteSink().writeLong(clusterId))
                .writeVarLong(unsettledCommits)
                .writeVarLong(expiryMillis)
                .toByteArray();
    }

    static BackupPosition decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        return new BackupPosition(in.readLong(), ChangePosition.read(in), in.readVarInt(), in.readVarLong());
    }
}
