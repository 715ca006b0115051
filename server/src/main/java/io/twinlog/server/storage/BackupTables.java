package io.twinlog.server.storage;

import io.twinlog.core.cluster.disk.RestoreMark;
import io.twinlog.core.port.Store;
import io.twinlog.core.port.StoreKeys;
import io.twinlog.core.port.WriteBatch;
import io.twinlog.core.state.CredentialHold;
import io.twinlog.core.state.DiskKeys;
import io.twinlog.core.state.StoredState;
import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import java.io.IOException;
import java.nio.file.FileStore;
import java.util.Arrays;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Changes rows in a copy of the table store that is on its way into a backup, or out of one. */
final class BackupTables {
    private static final Logger LOG = LoggerFactory.getLogger(BackupTables.class);
    private static final int PAGE_ROWS = 10_000;
    private static final int PAGE_BYTES = 1 << 20;

    private interface PageReader {
        void read(List<StoredRow> rows) throws IOException;
    }

    private final Database copy;
    private final StoredState state = new StoredState();

    BackupTables(Database copy) throws IOException {
        this.copy = copy;
        forEachPage(new byte[] {StoreKeys.ENGINE}, new byte[] {StoreKeys.ENGINE + 1}, rows -> rows.forEach(state::add));
    }

    /** Leaves nothing in the files that {@link Redaction} would take out, nor any older form of such a row. */
    void redact(FileStore disk) throws IOException {
        Schema schema = state.schema();
        for (Table table : schema.tables()) {
            byte[] from = DiskKeys.tableStart(table.id());
            byte[] to = DiskKeys.tableStart(table.id() + 1);
            if (!TableRef.of(table).onDisk() || !Redaction.isNeededFor(table)) {
                continue;
            }
            // The node's own disk must not fill up, and it is worse to have no backup than one with dropped values.
            if (disk.getUsableSpace() < 3 * copy.fileBytesBetween(from, to)) {
                LOG.warn(
                        "The backup keeps the dropped values in table {}, since the disk lacks room to write it anew",
                        table.name());
                continue;
            }
            forEachPage(from, to, rows -> {
                WriteBatch changed = new WriteBatch();
                for (StoredRow row : rows) {
                    byte[] value = Redaction.apply(table, row.value(), schema, _ -> true);
                    if (!Arrays.equals(value, row.value())) {
                        changed.put(row.key(), value);
                    }
                }
                copy.write(List.of(changed), false);
            });
            copy.merge(from, to);
        }
    }

    /** Adds the row that bars them until they are confirmed. It is the same on every seat. Returns false if there are none. */
    boolean holdCredentials() throws IOException {
        WriteBatch hold = new WriteBatch();
        if (!CredentialHold.put(state.schema(), "restored-from-epoch-" + state.epoch(), hold)) {
            return false;
        }
        // Release 0.4 restores the same backup without that row, and such folders must not found one cluster with
        // these.
        byte[] header = RestoreMark.headerKey();
        forEachPage(
                header,
                Keys.successor(header),
                rows -> rows.forEach(row -> hold.put(header, RestoreMark.headerOfChanged(row.value()))));
        copy.write(List.of(hold), true);
        return true;
    }

    private void forEachPage(byte[] from, byte[] to, PageReader reader) throws IOException {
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
