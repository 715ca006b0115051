package io.twinlog.server.storage;

import io.twinlog.cluster.Provenance;
import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.WriteBatch;
import io.twinlog.transactions.state.Disputes;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.LongConsumer;

/** Prepares the folder of a stopped node to found a new cluster. A {@link RestoreMark} tells the node so. */
public final class Restore {
    private static final long MEMORY_BYTES = 64 << 20;

    private Restore() {}

    /**
     * Returns whether the backup has credentials. Those may have been revoked since, so they then wait to be confirmed.
     *
     * @param epochAbove the highest epoch that has been used, or zero to go by the wall clocks
     * @param progress gets the bytes of the backup read so far
     */
    public static boolean from(RestoreSource source, Path data, long epochAbove, LongConsumer progress)
            throws IOException {
        try (DataFolder folder = DataFolder.lock(data)) {
            if (!folder.restoring() && (folder.hasStore(StoreKind.LOG) || folder.hasStore(StoreKind.TABLES))) {
                throw new IOException(data + " holds a node's data; restore into an empty folder");
            }
            folder.beginRestore();
            deleteStores(data);
            try {
                return fill(folder, source, epochAbove, progress);
            } catch (IOException failure) {
                deleteStores(data);
                throw failure;
            }
        }
    }

    private static void deleteStores(Path data) throws IOException {
        for (StoreKind kind : StoreKind.values()) {
            Folders.delete(data.resolve(kind.label()));
        }
    }

    private static boolean fill(DataFolder folder, RestoreSource source, long epochAbove, LongConsumer progress)
            throws IOException {
        StoreFolder tables = new StoreFolder(folder.path(), StoreKind.TABLES, MEMORY_BYTES);
        tables.clean();
        CheckpointWriter files = new CheckpointWriter(tables.newScratch());
        int level = BackupFile.read(source.fullBackup(), files, progress);
        folder.markLevel(level);
        Path copy = files.finish();
        Files.deleteIfExists(copy.resolve(BackupPosition.FILE));
        tables.replaceWithCopy(copy);
        long lastEpoch;
        boolean hasCredentials;
        try (Database restored = open(folder.path(), StoreKind.TABLES)) {
            if (!new HeldCommits(source.presumedCommits()).areIn(restored)) {
                throw new IOException(source.fullBackup()
                        + " and the commits up to this point may be of different histories. Restore it by itself,"
                        + " or take it out of the folder");
            }
            new BackupTables(restored).mendCountOfBatches();
            PairedTables paired = new PairedTables(new RedoneRows(restored));
            lastEpoch = new BackupTables(restored).redo(source);
            paired.check(epochAbove);
            if (epochAbove == 0 && PairingMark.isOn(source.fullBackup())) {
                throw PairedTables.refusal(0);
            }
            // No seat can be better than the backup, so each is a witness. The disputes name the old seats.
            restored.write(
                    List.of(Provenance.setOrigin(UUID.randomUUID().toString()).delete(Disputes.KEY)), true);
            BackupTables redone = new BackupTables(restored);
            redone.forgetBackups();
            hasCredentials = redone.holdCredentials();
        }
        if (lastEpoch != 0) {
            // The repeated commits may be of any later level.
            folder.markLevel(FeatureLevel.HIGHEST);
        }
        // The node knows only the full backup's epoch, and the clock is normally far above any later one.
        boolean goesByClock = epochAbove == 0 && lastEpoch < System.currentTimeMillis();
        verifyAndMark(folder, level, goesByClock ? 0 : Math.max(epochAbove, lastEpoch));
        return hasCredentials;
    }

    /** Returns notes for the operator, on any set-aside files that were used or could not be read. */
    public static List<String> fromSurvivor(Path data, long epochAbove, boolean acceptsDisputed) throws IOException {
        for (StoreKind kind : StoreKind.values()) {
            if (!Folders.exists(data.resolve(kind.label()))) {
                throw new IOException(data + " holds no node's data");
            }
        }
        try (DataFolder folder = DataFolder.lock(data)) {
            if (folder.restoring()) {
                throw new IOException("a restore into " + data + " did not finish: run that again");
            }
            List<String> notes = Salvage.bringBackNewest(data, MEMORY_BYTES, acceptsDisputed, epochAbove);
            if (acceptsDisputed) {
                try (Database tables = open(data, StoreKind.TABLES)) {
                    tables.write(
                            List.of(new WriteBatch()
                                    .delete(RestoreMark.tablesVerdictKey())
                                    .delete(Disputes.KEY)),
                            true);
                }
            }
            // The survivor's own identity holds its level.
            verifyAndMark(folder, FeatureLevel.LOWEST, epochAbove);
            return notes;
        }
    }

    private static void verifyAndMark(DataFolder folder, int level, long epochAbove) throws IOException {
        try (Database tables = open(folder.path(), StoreKind.TABLES);
                Database log = open(folder.path(), StoreKind.LOG)) {
            tables.verify();
            log.verify();
            log.write(List.of(RestoreMark.withEpochAbove(RestoreMark.batch(level), epochAbove)), true);
        }
        folder.endRestore();
    }

    static Database open(Path data, StoreKind kind) throws IOException {
        StoreFolder folder = new StoreFolder(data, kind, MEMORY_BYTES);
        folder.clean();
        return folder.open();
    }
}
