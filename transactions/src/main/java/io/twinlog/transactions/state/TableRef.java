package io.twinlog.transactions.state;

import io.twinlog.ports.StoreKeys;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import java.util.ArrayList;
import java.util.List;

/** Where rows live: a table, the entries of an index, or one of the store's own tables. */
public record TableRef(int id, boolean onDisk) {
    /** One row for each lease that has not been swept away. */
    public static final TableRef LEASES = new TableRef(0, false);

    /** Stands for the {@link ChangeLog} when nodes are compared. */
    public static final TableRef CHANGE_LOG = new TableRef(0, true);

    /** Stands for the stored schema. Schema changes lock it, so that they happen one at a time. */
    public static final TableRef CATALOG = new TableRef(1, true);

    /** What a lock manager has noted for the next one. */
    public static final TableRef NOTES = new TableRef(2, false);

    /** The tombstones that the schema has no room for. */
    public static final TableRef TOMBSTONES = new TableRef(3, true);

    /** The {@link AuditTrail}. */
    public static final TableRef AUDIT_TRAIL = new TableRef(StoreKeys.AUDIT_TRAIL_ID, true);

    /** The {@link SiteRecord}. */
    public static final TableRef SITE = new TableRef(5, true);

    /** Its one row lists the {@link CommitSummary summaries} of the primary's commits that a standby's last commit repeats. */
    public static final TableRef COPIED = new TableRef(6, true);

    /** For each node, the fingerprints of the last notes that it has brought to the {@link AuditTrail}. */
    public static final TableRef RECEIPTS = new TableRef(7, true);

    public static TableRef of(Table table) {
        return new TableRef(table.id(), table.definition().storage() == Storage.DISK);
    }

    public static TableRef of(Table table, Index index) {
        return new TableRef(index.id(), table.definition().storage() == Storage.DISK);
    }

    public Storage storage() {
        return onDisk ? Storage.DISK : Storage.MEMORY;
    }

    public void write(ByteSink out) {
        out.writeInt(id).writeBoolean(onDisk);
    }

    public static TableRef read(ByteSource in) {
        return new TableRef(in.readInt(), in.readBoolean());
    }

    /** Every table of the schema, and every index that has entries. */
    public static List<TableRef> allOf(Schema schema) {
        List<TableRef> all = new ArrayList<>();
        for (Table table : schema.tables()) {
            all.add(of(table));
            table.indexes().stream()
                    .filter(index -> index.state() != Index.State.FAILED)
                    .forEach(index -> all.add(of(table, index)));
        }
        return all;
    }
}
