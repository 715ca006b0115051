package io.twinlog.server.storage;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.LoggedCommit;
import io.twinlog.transactions.state.UnsettledCommit;
import java.util.List;

/**
 * Where a full backup stands in its cluster's change log.
 *
 * @param unsettledCommits it also holds so many commits after that position, whose versions its node did not yet know
 * @param expiryMillis when it was taken, by the clock that expires rows; zero if its node could not tell
 * @param unsettled one for each of those commits. Release 0.6 stores none
 */
public record BackupPosition(
        long clusterId,
        ChangePosition settled,
        int unsettledCommits,
        long expiryMillis,
        List<UnsettledCommit> unsettled) {
    /** Its file in the checkpoint. The name sorts first, so that it is the backup's first part. */
    static final String FILE = "0-POSITION";

    public boolean namesItsUnsettled() {
        return unsettled.size() == unsettledCommits;
    }

    /** False if its unsettled commit of this number, from zero, is known to be another. */
    public boolean mayHold(int number, LoggedCommit commit) {
        return !namesItsUnsettled() || unsettled.get(number).became(commit);
    }

    public byte[] encode() {
        return settled.write(new ByteSink().writeLong(clusterId))
                .writeVarLong(unsettledCommits)
                .writeVarLong(expiryMillis)
                .writeList(unsettled, UnsettledCommit::write)
                .toByteArray();
    }

    static BackupPosition decode(byte[] encoded) {
        ByteSource in = new ByteSource(encoded);
        return new BackupPosition(
                in.readLong(),
                ChangePosition.read(in),
                in.readVarInt(),
                in.readVarLong(),
                in.hasRemaining() ? in.readList(UnsettledCommit::read) : List.of());
    }
}
