package io.twinlog.client.core;

import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;

/** The tables that nodes have told of. Dropped ones stay, since an answer that is still on its way may name them. */
public final class Catalog {
    private final Map<Integer, Table> byId = new ConcurrentHashMap<>();
    private volatile Schema newest = Schema.EMPTY;

    public synchronized void learn(Schema schema) {
        if (schema.revision() >= newest.revision()) {
            schema.tables().forEach(table -> byId.put(table.id(), table));
            newest = schema;
        } else {
            schema.tables().forEach(table -> byId.putIfAbsent(table.id(), table));
        }
    }

    public Schema newest() {
        return newest;
    }

    public Table table(int id) {
        Table table = byId.get(id);
        if (table == null) {
            throw new IllegalStateException("the call succeeded, but its rows cannot be read: their table (id " + id
                    + ") was made and dropped while this client was out of touch");
        }
        return table;
    }
}
