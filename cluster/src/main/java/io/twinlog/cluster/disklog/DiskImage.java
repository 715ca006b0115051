package io.twinlog.cluster.disklog;

import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.Sighting;
import io.twinlog.protocol.StoredRow;
import io.twinlog.raft.Ballot;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Entry;
import io.twinlog.raft.RaftLog;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * All that a node reads from its two stores before it takes part in the disk log.
 *
 * @param restoredLevel the feature level in its {@link RestoreMark}, or zero if it has none
 * @param epochAbove see {@link LogKeys#EPOCH_ABOVE}; zero if there is none
 * @param logStart the stored entries begin after this
 * @param tail the stored entries after the applied one, or null if the stored log does not lead up to that
 * @param tailIsPartial whether the tail is only the beginning of more than fits in memory. Then all of it may be applied
 * @param condemnedDisk the id of a disk whose tables were found to differ from a majority's, or zero
 * @param suspectBoot see {@link LogKeys#SUSPECT}; zero if there is none
 */
record DiskImage(
        @Nullable DiskIdentity identity,
        int restoredLevel,
        long epochAbove,
        Ballot ballot,
        long flushCount,
        long commitIndex,
        @Nullable Fork fork,
        List<Sighting> sightings,
        LogMark logStart,
        LogMark applied,
        DiskTables.@Nullable Header header,
        List<StoredRow> engineState,
        @Nullable List<Entry> tail,
        boolean tailIsPartial,
        long condemnedDisk,
        long suspectBoot,
        Optional<Boolean> holdsDroppedRows) {

    List<Entry> entries() {
        return tail == null ? List.of() : tail;
    }

    /** Tells one backup from another. Zero is kept for a cluster that started empty. */
    long fingerprint() {
        return ((header == null ? 0 : header.clusterId()) + 2 * applied.index()) | 1;
    }

    RaftLog log(BootstrapConfig bootstrapConfig) {
        return new RaftLog(applied.position(), headerFor(bootstrapConfig).configuration(), entries(), commitIndex);
    }

    /** False for a folder that has only just joined, with no tables or with those of a backup. */
    boolean holdsLogOf(BootstrapConfig bootstrapConfig) {
        return !entries().isEmpty() || (header != null && header.clusterId() == bootstrapConfig.clusterId());
    }

    Lineage lineage(BootstrapConfig bootstrapConfig) {
        return DiskTables.lineage(headerFor(bootstrapConfig).lineage(applied.position()), log(bootstrapConfig));
    }

    /**
     * The header that is stored with the tables. Empty or restored tables have none of this cluster, and get a new one.
     */
    DiskTables.Header headerFor(BootstrapConfig bootstrapConfig) {
        return header != null && header.clusterId() == bootstrapConfig.clusterId()
                ? header
                : new DiskTables.Header(
                        bootstrapConfig.clusterId(),
                        Configuration.of(bootstrapConfig.founders()),
                        ClusterConfig.first(bootstrapConfig.seats()),
                        List.of(),
                        List.of(),
                        Lineage.Mark.NONE,
                        List.of(),
                        List.of());
    }

    /** Why the two stores cannot belong together, or null. */
    @Nullable
    String mismatch(BootstrapConfig bootstrapConfig) {
        if (applied.index() < logStart.index()) {
            return "its tables end at entry " + applied.index() + ", but its log starts after " + logStart.index();
        }
        boolean ours = header == null
                || header.clusterId() == bootstrapConfig.clusterId()
                || fingerprint() == bootstrapConfig.restoredFrom();
        return ours ? null : "its tables are those of another cluster";
    }
}
