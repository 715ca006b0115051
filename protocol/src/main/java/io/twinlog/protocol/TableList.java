package io.twinlog.protocol;

import java.util.AbstractList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.RandomAccess;
import org.jspecify.annotations.Nullable;

/** A schema's tables, which can also be found by name. It never changes, and any thread may use it. */
final class TableList extends AbstractList<Table> implements RandomAccess {
    private final List<Table> tables;
    /** It is made when first needed, since most schemas are only passed on. */
    private volatile @Nullable Map<String, Table> byName;

    private TableList(List<Table> tables) {
        this.tables = List.copyOf(tables);
    }

    static TableList of(List<Table> tables) {
        return tables instanceof TableList same ? same : new TableList(tables);
    }

    @Nullable
    Table named(String name) {
        Map<String, Table> known = byName;
        if (known == null) {
            known = new HashMap<>();
            for (Table table : tables) {
                known.putIfAbsent(table.name(), table);
            }
            byName = known;
        }
        return known.get(name);
    }

    @Override
    public Table get(int index) {
        return tables.get(index);
    }

    @Override
    public int size() {
        return tables.size();
    }
}
