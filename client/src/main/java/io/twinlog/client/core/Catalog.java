package io.twinlog.client.core;

import io.twinlog.protocol.Column;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.wire.Wire;
import java.util.ArrayDeque;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.stream.Collectors;
import java.util.stream.Stream;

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

    /** For a client that turns to another cluster before it has had any answer. */
    synchronized void clear() {
        byId.clear();
        dropped.clear();
        droppedColumns = 0;
        newest = Schema.EMPTY;
        protocolVersion = 0;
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

    /** Names the columns of rows that were made under this schema. */
    public Names namesOf(Schema schema) {
        return new Names(schema, schema, schema);
    }

    /** For an answer that was lost and asked for again, and so may have been made under any schema from the first to the last. */
    Names namesBetween(Schema first, Schema last, Schema served) {
        return new Names(first, last, served);
    }

    /** Stored rows hold no names of columns, and a name can pass from one column to another. So each answer keeps its own. */
    public final class Names {
        private final Schema first;
        private final Schema last;

        private final Schema served;

        private Names(Schema first, Schema last, Schema served) {
            this.served = served;
            this.first = first;
            this.last = last;
        }

        public Schema schema() {
            return last;
        }

        public Schema schemaAsServed() {
            return served;
        }

        /** Whether the schema changed while the answer was lost. */
        public boolean isInDoubt() {
            return first.revision() != last.revision();
        }

        /** The table as the node that answered had it. After a stale read, that may be older than the names. */
        public Table tableAsServed(int id) {
            Table table = served.withId(id);
            return table != null ? table : table(id);
        }

        /** @throws IllegalStateException if the client cannot know its columns */
        public Table table(int id) {
            Table table = last.withId(id);
            table = table != null ? table : byId.get(id);
            if (table == null) {
                throw unreadable("their table (id " + id + ") was made and dropped while this client was out of touch");
            }
            if (isInDoubt()) {
                checkNames(Objects.requireNonNullElseGet(first.withId(id), table::asCreated), table);
            }
            return table;
        }

        private void checkNames(Table before, Table table) {
            Set<String> names =
                    table.definition().columns().stream().map(Column::name).collect(Collectors.toSet());
            int changed = 0;
            for (int slot = 0; slot < table.slotCount(); slot++) {
                String name = slot < before.slotCount() ? before.columnAt(slot).name() : "";
                String now = table.columnAt(slot).name();
                if (!name.equals(now) && !now.equals(Table.TTL)) {
                    if (names.contains(name)) {
                        throw unreadable("the name " + name + " passed to another column while the answer was lost");
                    }
                    changed += table.isDropped(slot) ? 0 : 1;
                }
            }
            // What an added column was first called is not known, so a later change may have passed that name on.
            if (changed > 1 && table.slotCount() > before.slotCount() && last.revision() - first.revision() > 1) {
                throw unreadable("their columns changed more than once while the answer was lost");
            } else if (protocolVersion >= Wire.PAST_TABLES_VERSION && mayHaveChangedTwice(table.id())) {
                throw unreadable("a name may have passed to another column and back while the answer was lost");
            }
        }

        /** Each change is of one table, and takes one revision and one id. A new era skips both, and so hides their number. */
        private boolean mayHaveChangedTwice(int id) {
            long changes = last.revision() - first.revision();
            if (changes < 2 || changes != last.nextId() - first.nextId()) {
                return false;
            }
            SchemaEdit edit = SchemaEdit.between(first, last);
            long ofOthers = Stream.concat(
                            edit.droppedIds().stream(), edit.tables().stream().map(Table::id))
                    .filter(changed -> changed != id)
                    .count();
            return changes - ofOthers - (first.withId(id) == null ? 1 : 0) >= 2;
        }
    }

    private static IllegalStateException unreadable(String why) {
        return new IllegalStateException("the call succeeded, but its rows cannot be read: " + why);
    }
}
