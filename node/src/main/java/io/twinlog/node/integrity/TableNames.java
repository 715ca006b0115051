package io.twinlog.node.integrity;

import io.twinlog.protocol.Index;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.state.TableRef;
import java.util.LinkedHashMap;
import java.util.Map;

/** What an operator is told a table or an index is called. */
final class TableNames {
    private TableNames() {}

    static Map<TableRef, String> of(Schema schema) {
        Map<TableRef, String> names = new LinkedHashMap<>();
        names.put(TableRef.LEASES, "(leases)");
        names.put(TableRef.NOTES, "(notes)");
        names.put(TableRef.CHANGE_LOG, "(change log)");
        names.put(TableRef.CATALOG, "(schema)");
        names.put(TableRef.TOMBSTONES, "(dropped names)");
        names.put(TableRef.AUDIT_TRAIL, "(audit trail)");
        names.put(TableRef.RECEIPTS, "(audit receipts)");
        names.put(TableRef.SITE, "(site)");
        names.put(TableRef.COPIED, "(copied commits)");
        for (Table table : schema.tables()) {
            names.put(TableRef.of(table), table.name());
            for (Index index : table.indexes()) {
                names.put(
                        TableRef.of(table, index),
                        table.name() + " (" + index.definition().name() + ")");
            }
        }
        return names;
    }

    static String find(Map<TableRef, String> names, TableRef table) {
        return names.getOrDefault(table, "(table " + table.id() + ")");
    }
}
