package io.twinlog.transactions.execute;

import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Identities.Tombstone;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.state.TableRef;
import java.util.List;
import java.util.Optional;

/** A tombstone that leaves the schema becomes a disk row. Only a table's creation reads it. */
final class OldTombstones {
    /** No checksum has this key. Its row has a version after which no tombstone was lost. */
    private static final long LOST = Long.MIN_VALUE;

    private OldTombstones() {}

    /** For a transaction that drops a table. */
    static void makeRoom(Workspace workspace) {
        List<Tombstone> kept = workspace.schema().identities().tombstones();
        if (kept.size() == Identities.MOST_TOMBSTONES - 1) {
            write(workspace, LOST, Version.ZERO);
        } else if (kept.size() == Identities.MOST_TOMBSTONES) {
            Tombstone oldest = kept.getFirst();
            if (read(workspace, LOST).isEmpty()) {
                write(workspace, LOST, oldest.droppedAt());
            }
            write(workspace, oldest.nameChecksum(), oldest.droppedAt());
        }
    }

    /** For a name that has no tombstone in the schema: it was not dropped after this version. */
    static Optional<Version> lastDrop(Workspace workspace, int nameChecksum) {
        return read(workspace, nameChecksum).or(() -> read(workspace, LOST));
    }

    private static Optional<Version> read(Workspace workspace, long key) {
        return Optional.ofNullable(workspace.get(TableRef.TOMBSTONES, encode(key), false))
                .map(Version::fromBytes);
    }

    private static void write(Workspace workspace, long key, Version version) {
        workspace.overwrite(TableRef.TOMBSTONES, encode(key), version.toBytes());
    }

    private static byte[] encode(long key) {
        return Keys.encode(List.of(Value.of(key)));
    }
}
