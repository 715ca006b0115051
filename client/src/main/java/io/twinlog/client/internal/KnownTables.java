package io.twinlog.client.internal;

import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;

/** The tables of one history. Those that were dropped last stay, since rows that are still in use may be theirs. */
final class KnownTables {
    /** A table weighs as much as this many columns, beside its own. */
    private static final int TABLE_COLUMNS = 4;

    private final Map<Integer, Table> droppedById = new ConcurrentHashMap<>();
    private final Queue<Table> dropped = new ArrayDeque<>();
    private final long mostDroppedColumns;
    private long droppedColumns;
    private volatile ColumnNames newest;

    KnownTables(Schema first, long mostDroppedColumns) {
        this.mostDroppedColumns = mostDroppedColumns;
        this.newest = new ColumnNames(this, first, first);
    }

    /** One thread at a time may call this. */
    void learn(Schema schema) {
        Schema known = newest.schema();
        boolean isNewer = schema.revision() > known.revision()
                || (schema.revision() == known.revision() && known.history().equals(HistoryId.UNKNOWN));
        Schema later = isNewer ? schema : known;
        (isNewer ? known : schema)
                .tables().stream()
                        .filter(table -> later.withId(table.id()) == null && !droppedById.containsKey(table.id()))
                        .forEach(this::keepDropped);
        if (isNewer) {
            newest = new ColumnNames(this, schema, schema);
        }
    }

    private void keepDropped(Table table) {
        droppedById.put(table.id(), table);
        dropped.add(table);
        droppedColumns += TABLE_COLUMNS + table.slotCount();
        while (droppedColumns > mostDroppedColumns) {
            Table oldest = dropped.remove();
            droppedById.remove(oldest.id());
            droppedColumns -= TABLE_COLUMNS + oldest.slotCount();
        }
    }

    ColumnNames newest() {
        return newest;
    }

    @Nullable
    Table dropped(int id) {
        return droppedById.get(id);
    }
}
