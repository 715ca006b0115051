package io.twinlog.server.storage;

import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.StoredRow;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.TableRef;
import java.io.IOException;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * Checks that the tables of one site of a pair may found a new cluster. A later switch has put the epochs beyond what any clock
 * gives, and only the operator can know of it.
 */
final class PairedTables {
    private final RedoneRows tables;
    private final long clusterId;
    private @Nullable SiteRecord latest;

    /** Make it before a restore changes the tables' header. */
    PairedTables(RedoneRows tables) throws IOException {
        this.tables = tables;
        clusterId = tables.get(RestoreMark.headerKey())
                .map(RestoreMark::clusterIdIn)
                .orElse(0L);
    }

    /** A stopped node's tables lack the commits that wait to be settled, and these entries of its log. */
    void addUnapplied(RedoneRows log, long applied, long reach) throws IOException {
        for (StoredRow row : tables.scan(DiskKeys.outboxStart(), DiskKeys.outboxEnd(), Integer.MAX_VALUE)) {
            SiteRecord.writtenBy(row.value()).forEach(this::add);
        }
        for (long index = applied + 1; index <= reach; index++) {
            Optional<byte[]> entry = log.get(RestoreMark.entryKey(index));
            try {
                entry.flatMap(RestoreMark::engineCommandIn)
                        .map(SiteRecord::writtenBy)
                        .ifPresent(all -> all.forEach(this::add));
            } catch (MalformedException _) {
                // The checks for divergence have entries of another format, which write no rows.
            }
        }
    }

    private void add(SiteRecord record) {
        latest = latest == null || record.serial() > latest.serial() ? record : latest;
    }

    void check(long epochAbove) throws IOException {
        tables.get(DiskKeys.row(TableRef.SITE.id(), SiteRecord.key()))
                .map(SiteRecord::decode)
                .filter(record -> record.siteId() == clusterId)
                .ifPresent(this::add);
        if (latest != null && !latest.phase().isWhole()) {
            throw new IOException("these tables are of a standby that had not finished its first copy");
        } else if (latest != null && latest.wasEverPaired() && epochAbove == 0) {
            throw refusal(Generations.of(latest.epoch()));
        } else if (epochAbove == 0 && PairedClusters.include(clusterId)) {
            throw refusal(0);
        }
    }

    static IOException refusal(long generation) {
        return new IOException("these tables are of one of two sites, which may have been switched since."
                + " If the other site is whole, go on there with 'twinlog standby promote --force'. Otherwise stop it, and"
                + " give --epoch-above, with the highest epoch that a client has seen. If there was no switch, "
                + (Generations.start(generation) + 1) + " will do");
    }
}
