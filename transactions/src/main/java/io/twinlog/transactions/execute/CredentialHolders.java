package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.protocol.Value;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.site.Holder;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.List;

/** The table of the nodes that may hold a copy of the credentials, and so must confirm a revocation. */
public final class CredentialHolders {
    /** A backup carries the rows into another cluster, which must pass over them. */
    public static final TableDefinition TABLE = new TableDefinition(
            "_credential_holders",
            Storage.DISK,
            List.of(
                    new Column("cluster", ColumnType.INT64),
                    new Column("name", ColumnType.STRING),
                    new Column("address", ColumnType.STRING)),
            List.of("cluster", "name", "address"),
            true);

    private CredentialHolders() {}

    public static byte[] key(long clusterId, String name, String address) {
        return Keys.encode(List.of(Value.of(clusterId), Value.of(name), Value.of(address)));
    }

    /** This cluster's. A standby has none until its first copy has begun. */
    static List<Holder> listIn(Workspace workspace) {
        List<Holder> holders = new ArrayList<>();
        KeyRange own = KeyRange.prefix(Keys.encode(List.of(Value.of(workspace.state.clusterId()))));
        workspace
                .schema()
                .find(TABLE.name())
                .filter(table -> table.isOrWas(TABLE))
                .ifPresent(table -> workspace.scan(TableRef.of(table), own, Limits.SCAN_ROWS, false, row -> {
                    List<Value> key = Keys.decode(row.key());
                    if (key.get(1) instanceof Value.Text(String name)
                            && key.get(2) instanceof Value.Text(String address)) {
                        holders.add(new Holder(name, address));
                    }
                    return true;
                }));
        return holders;
    }

    /** Makes the row present or absent. It writes nothing, and so needs no flush, if that is so already. */
    public static Operation set(byte[] key, boolean present) {
        return (workspace, _) -> {
            Table table = workspace.schema().table(TABLE.name());
            if (!table.isOrWas(TABLE)) {
                throw ErrorCode.ALREADY_DEFINED.failure("table " + TABLE.name() + " has been changed; drop it");
            }
            TableRef rows = TableRef.of(table);
            if ((workspace.get(rows, key, true) != null) != present) {
                ByteSink value = present ? new ByteSink().writeVarLong(0) : null;
                ByteSink old = new ByteSink();
                int oldLength = workspace.write(rows, new RowKey(key), value, old);
                new IndexMaintainer(table).update(workspace, new RowKey(key), old.array(), 0, oldLength, value);
            }
        };
    }
}
