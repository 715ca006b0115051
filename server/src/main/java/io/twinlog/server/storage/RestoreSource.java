package io.twinlog.server.storage;

import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.StoredTime;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;

/** A full backup, and any commits to repeat on top of it. */
public interface RestoreSource {
    interface Visitor {
        void visit(RedoRecord record) throws IOException;
    }

    Path fullBackup();

    /** The commits that are not repeated, since the full backup counts them as its last, though it cannot name them. */
    default List<RedoRecord> presumedCommits() throws IOException {
        return List.of();
    }

    default void forEachCommit(Visitor visitor) throws IOException {}

    /** How far the clock by which rows expire had got at the restored point. Zero if only the tables can tell. */
    default long expiryMillis() throws IOException {
        return BackupFile.positionOf(fullBackup())
                .map(BackupPosition::expiryMillis)
                .orElse(0L);
    }

    /** Seats that can tell how much time has passed since the last of the commits. */
    default List<StoredTime.Witness> witnesses() throws IOException {
        return List.of();
    }
}
