package io.twinlog.server.storage;

import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.protocol.Generations;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.SiteRecord;
import io.twinlog.transactions.state.TableRef;
import java.io.IOException;
import java.util.List;
import java.util.Optional;

/** Checks that the tables of one site of a pair may found a new cluster. */
final class PairedTables {
    private final Database tables;
    private final long clusterId;

    /** Make it before a restore changes the tables' header. */
    PairedTables(Database tables) throws IOException {
        this.tables = tables;
        clusterId = read(RestoreMark.headerKey()).map(RestoreMark::clusterIdIn).orElse(0L);
    }

    private Optional<byte[]> read(byte[] key) throws IOException {
        return tables.get(List.of(key), Long.MAX_VALUE).getFirst();
    }

    /** A later switch has put the epochs beyond what any clock gives, and only the operator can know of it. */
    void check(long epochAbove) throws IOException {
        SiteRecord site = read(DiskKeys.row(TableRef.SITE.id(), SiteRecord.key()))
                .map(SiteRecord::decode)
                .filter(record -> record.siteId() == clusterId)
                .orElse(null);
        if (site != null && site.otherId() != 0 && epochAbove == 0) {
            throw new IOException("these tables are of one of two sites, which may have been switched since."
                    + " Give --epoch-above, with the highest epoch that a client has seen. If there was no switch, "
                    + (Generations.start(Generations.of(site.epoch())) + 1) + " will do");
        }
    }
}
