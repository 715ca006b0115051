package io.twinlog.server.storage;

import io.twinlog.cluster.disklog.RestoreMark;
import io.twinlog.ports.Store;
import io.twinlog.ports.StoreKeys;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.CredentialHold;
import io.twinlog.transactions.state.DiskKeys;
import io.twinlog.transactions.state.StoredState;
import io.twinlog.transactions.state.TableRef;
import java.io.IOException;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** Changes rows in a copy of the table store that is on its way into a backup, or out of one. */
final class BackupTables {
    private static final byte[] STATE_START = {StoreKeys.ENGINE};
    private static final byte[] STATE_END = {StoreKeys.ENGINE + 1};
    private static final int PAGE_ROWS = 10_000;
    private static final int PAGE_BYTES = 1 << 20;

    /** A table is merged piece by piece, so that its old files go as the new ones come. */
    private static final long MERGE_BYTES = 256 << 20;

    /** The newest files span all keys, so any merge writes them anew. */
    private static final long UPPER_LEVELS_BYTES = 1 << 30;

    interface PageReader {
        void read(List<StoredRow> rows) throws IOException;
    }

    private final Database copy;
    private final StoredState state = new StoredState();
    private byte[] mergedThrough = {};
    private long unmergedBytes;
    private WriteBatch redone = new WriteBatch();
    private @Nullable ChangePosition redoneThrough;

    BackupTables(Database copy) throws IOException {
        this.copy = copy;
        forEachPage(STATE_START, STATE_END, rows -> rows.forEach(state::add));
    }

    StoredState state() {
        return state;
    }

    /** Empty if the tables have no change log, or no longer have it. */
    Optional<BackupPosition> position(long expiryMillis) throws IOException {
        Optional<byte[]> header = header();
        return state.changeLogHead()
                .map(head -> new BackupPosition(
                        header.map(RestoreMark::clusterIdIn).orElse(0L),
                        head,
                        state.unsettledCommits().size(),
                        expiryMillis,
                        state.unsettledCommits()));
    }

    private Optional<byte[]> header() throws IOException {
        return copy.get(List.of(RestoreMark.headerKey()), Long.MAX_VALUE).getFirst();
    }

    /** Repeats the commits of a continuous backup. Returns the epoch of the last, or zero. */
    long redo(RestoreSource source) throws IOException {
        source.forEachCommit(record -> {
            state.redo(record, redone);
            redoneThrough = record.commit().position();
            if (redone.bytes() >= PAGE_BYTES) {
                copy.write(List.of(redone), false);
                redone = new WriteBatch();
            }
        });
        ChangePosition last = redoneThrough;
        if (last == null) {
            return 0;
        }
        state.witnessRedone(source.witnesses(), redone);
        // Folders that were restored to different points must not found one cluster.
        header().ifPresent(header ->
                redone.put(RestoreMark.headerKey(), RestoreMark.headerOfChanged(header, last.chain())));
        copy.write(List.of(redone), true);
        return last.version().epoch();
    }

    /** The most disk that {@link #redact} takes while the files that it replaces stay, as those of a running store do. */
    long roomToRedact() {
        long rewritten = copy.fileBytesBetween(STATE_START, STATE_END);
        for (Table table : toRedact(state.schema())) {
            rewritten += copy.fileBytesBetween(DiskKeys.tableStart(table.id()), DiskKeys.tableStart(table.id() + 1));
        }
        long all = copy.fileBytesBetween(new byte[0], new byte[] {(byte) 0xFF});
        return 3 * rewritten + Math.min(2 * all, UPPER_LEVELS_BYTES);
    }

    /** Leaves nothing in the files that {@link Redaction} would take out, nor any older form of such a row. */
    void redact() throws IOException {
        forEachPage(STATE_START, STATE_END, rows -> {
            WriteBatch changed = new WriteBatch();
            rows.forEach(row -> state.finish(row, changed));
            copy.write(List.of(changed), false);
        });
        WriteBatch withoutChangeLog = new WriteBatch();
        state.eraseChangeLog(withoutChangeLog);
        copy.write(List.of(withoutChangeLog), false);
        copy.merge(STATE_START, STATE_END);
        Schema schema = state.schema();
        for (Table table : toRedact(schema)) {
            redact(table, schema);
        }
        copy.reclaim();
    }

    private static List<Table> toRedact(Schema schema) {
        return schema.tables().stream()
                .filter(table -> TableRef.of(table).onDisk() && Redaction.isNeededFor(table))
                .toList();
    }

    private void redact(Table table, Schema schema) throws IOException {
        byte[] to = DiskKeys.tableStart(table.id() + 1);
        mergedThrough = DiskKeys.tableStart(table.id());
        forEachPage(mergedThrough, to, rows -> {
            WriteBatch changed = new WriteBatch();
            for (StoredRow row : rows) {
                byte[] value = Redaction.apply(table, row.value(), schema, _ -> true);
                if (!Arrays.equals(value, row.value())) {
                    changed.put(row.key(), value);
                }
            }
            copy.write(List.of(changed), false);
            unmergedBytes += changed.bytes();
            if (unmergedBytes >= MERGE_BYTES) {
                mergeThrough(rows.getLast().key());
            }
        });
        mergeThrough(to);
    }

    private void mergeThrough(byte[] key) throws IOException {
        copy.merge(mergedThrough, key);
        mergedThrough = key;
        unmergedBytes = 0;
    }

    /** See {@link StoredState#mendCountOfBatches}. */
    void mendCountOfBatches() throws IOException {
        Optional<byte[]> applied =
                copy.get(List.of(RestoreMark.appliedKey()), Long.MAX_VALUE).getFirst();
        WriteBatch mended = new WriteBatch();
        if (applied.isPresent() && state.mendCountOfBatches(RestoreMark.appliedIndex(applied.get()), mended)) {
            // An earlier release restores the same backup unmended, and such folders must not found one cluster with
            // these.
            header().ifPresent(header -> mended.put(RestoreMark.headerKey(), RestoreMark.headerOfChanged(header, 1)));
            copy.write(List.of(mended), true);
        }
    }

    /** The times of the old cluster's backups would keep the new one's alerts quiet. */
    void forgetBackups() throws IOException {
        WriteBatch forgotten = new WriteBatch();
        state.forgetBackups(forgotten);
        copy.write(List.of(forgotten), true);
    }

    /** Adds the row that bars them until they are confirmed. It is the same on every seat. Returns false if there are none. */
    boolean holdCredentials() throws IOException {
        WriteBatch hold = new WriteBatch();
        if (!CredentialHold.put(state.schema(), "restored-from-epoch-" + state.epoch(), hold)) {
            return false;
        }
        // Release 0.4 restores the same backup without that row, and such folders must not found one cluster with
        // these.
        header().ifPresent(header -> hold.put(RestoreMark.headerKey(), RestoreMark.headerOfChanged(header, ~0L)));
        copy.write(List.of(hold), true);
        return true;
    }

    void forEachPage(byte[] from, byte[] to, PageReader reader) throws IOException {
        for (byte[] start = from; ; ) {
            Store.Page page = copy.scan(start, to, PAGE_ROWS, PAGE_BYTES, null);
            reader.read(page.rows());
            if (!page.more()) {
                return;
            }
            start = Keys.successor(page.rows().getLast().key());
        }
    }
}
