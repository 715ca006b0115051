package io.twinlog.server.backup;

import io.twinlog.node.activity.AuditEntry;
import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.SchemaChange;
import java.io.IOException;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** The audit trail of the commits in a continuous backup's folder. */
public final class BackedUpAudit {
    public interface Printer {
        void print(List<AuditEntry> entries) throws IOException;
    }

    private BackedUpAudit() {}

    /** @param schema names the tables that the commits themselves do not. No id is used twice */
    public static void read(Path folder, AuditReads.Query query, Schema schema, Printer printer) throws IOException {
        List<ChangeFile> files = ChangeFile.allAsCopied(folder);
        if (files.isEmpty()) {
            throw new IOException(folder + " is not the folder of a continuous backup");
        }
        Map<Integer, Table> tables = new HashMap<>();
        schema.tables().forEach(table -> tables.put(table.id(), table));
        for (ChangeFile file : files) {
            try (ChangeFile.Reader reader = new ChangeFile.Reader(file)) {
                for (RedoRecord record = reader.next(); record != null; record = reader.next()) {
                    if (record.commit().schemaChange() instanceof SchemaChange.Edit change) {
                        change.edit().tables().forEach(table -> tables.put(table.id(), table));
                    }
                    if (record.commit().version().compareTo(query.after()) > 0) {
                        printer.print(AuditEntry.ofCommit(record, tables::get).stream()
                                .filter(entry -> query.wants(entry) && !(query.actionsOnly() && entry.writesRows()))
                                .toList());
                    }
                }
            }
        }
    }
}
