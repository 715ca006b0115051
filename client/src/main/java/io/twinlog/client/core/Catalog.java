package io.twinlog.client.core;

import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;

/** The tables that nodes have told of. Those that were dropped last stay, since an answer that is still on its way may name them. */
public final class Catalog {
    /** A table weighs as much as this many columns, beside its own. */
    private static final int TABLE_COLUMNS = 4;

    private final Map<Integer, Table> byId = new ConcurrentHashMap<>();
    private final Queue<Table> dropped = new ArrayDeque<>();
    private final long mostDroppedColumns;
    private long droppedColumns;
    private volatile Schema newest = Schema.EMPTY;
    private volatile int protocolVersion;

    /** @param mostDroppedColumns past this, the tables that were dropped first are forgotten */
    public Catalog(long mostDroppedColumns) {
        this.mostDroppedColumns = mostDroppedColumns;
    }

    public synchronized void learn(Schema schema) {
        if (schema.revision() > newest.revision()) {
            Set<Integer> live = schema.tables().stream().map(Table::id).collect(Collectors.toSet());
            newest.tables().stream().filter(table -> !live.contains(table.id())).forEach(this::keepDropped);
            schema.tables().forEach(table -> byId.put(table.id(), table));
            newest = schema;
        } else {
            schema.tables().stream()
                    .filter(table -> !byId.containsKey(table.id()))
                    .forEach(this::keepDropped);
        }
    }

    private void keepDropped(Table table) {
        byId.put(table.id(), table);
        dropped.add(table);
        droppedColumns += TABLE_COLUMNS + table.slotCount();
        while (droppedColumns > mostDroppedColumns) {
            Table oldest = dropped.remove();
            byId.remove(oldest.id());
            droppedColumns -= TABLE_COLUMNS + oldest.slotCount();
        }
    }

    synchronized void learnProtocol(int version) {
        protocolVersion = Math.max(protocolVersion, version);
    }

    /** The highest that any node of the cluster has named, or zero before the first has. */
    public int protocolVersion() {
        return protocolVersion;
    }

    public Schema newest() {
        return newest;
    }

    /** @param onArrival the newest when the answer came. It keeps the answer readable however long its holder keeps it. */
    public Table table(int id, Schema onArrival) {
        Table table = byId.get(id);
        if (table == null) {
            table = onArrival.tables().stream()
                    .filter(old -> old.id() == id)
                    .findAny()
                    .orElse(null);
        }
        if (table == null) {
            throw new IllegalStateException("the call succeeded, but its rows cannot be read: their table (id " + id
                    + ") was made and dropped while this client was out of touch");
        }
        return table;
    }
}
