package io.twinlog.protocol;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Function;
import java.util.stream.Stream;

/**
 * A change of a table's columns, made as one: first the drops, then the additions, then the new names. An addition
 * under a name that the change takes from a column comes last. Start from {@link #NONE}.
 *
 * @param renames from the old name to the new
 */
public record TableChange(List<String> drops, List<Addition> additions, Map<String, String> renames) {
    public static final TableChange NONE = new TableChange(List.of(), List.of(), Map.of());

    /** Gives a table {@linkplain Table#withStamps stamps}, unless it has them. Below feature level 8 it is refused for its name. */
    public static final TableChange STAMPS = NONE.add(Layout.HIDDEN + "stamp", ColumnType.INT64);

    /** @param initial what the rows that exist have in it, and what a put gets that leaves it out */
    public record Addition(Column column, Value initial) {}

    public TableChange {
        drops = List.copyOf(drops);
        additions = List.copyOf(additions);
        renames = Map.copyOf(renames);
    }

    /** Does nothing if the same column was added before, so an application can ask for it at each start. */
    public TableChange add(String column, ColumnType type, Value initial) {
        return new TableChange(drops, with(additions, new Addition(new Column(column, type), initial)), renames);
    }

    public TableChange add(String column, ColumnType type) {
        return add(column, type, Value.NULL);
    }

    public TableChange drop(String column) {
        return new TableChange(with(drops, column), additions, renames);
    }

    public TableChange rename(String from, String to) {
        Map<String, String> more = new TreeMap<>(renames);
        if (more.put(from, to) != null) {
            throw ErrorCode.BAD_REQUEST.failure("the column " + Failure.quote(from) + " is renamed twice");
        }
        return new TableChange(drops, additions, more);
    }

    private static <T> List<T> with(List<T> items, T last) {
        return Stream.concat(items.stream(), Stream.of(last)).toList();
    }

    /** Throws a {@link Failure} that names the first thing wrong with it. */
    public Table applyTo(Table table) {
        if (equals(NONE)) {
            throw ErrorCode.BAD_REQUEST.failure("give a column to add, to drop or to rename");
        }
        Failure.checkLimit(
                Math.max(drops.size(), Math.max(additions.size(), renames.size())),
                Limits.COLUMNS,
                "columns to drop, to add or to rename");
        Table changed = dropped(table, drops);
        List<Addition> underFreedNames = new ArrayList<>();
        for (Addition addition : additions) {
            String name = addition.column().name();
            if (renames.containsKey(name) && has(changed, name)) {
                underFreedNames.add(addition);
            } else {
                changed = added(changed, addition);
            }
        }
        changed = renamed(changed, renames);
        for (Addition addition : underFreedNames) {
            changed = added(changed, addition);
        }
        return changed;
    }

    private static boolean has(Table table, String name) {
        return table.definition().columns().stream()
                .anyMatch(column -> column.name().equals(name));
    }

    static Table dropped(Table table, List<String> names) {
        Map<String, String> hidden = new HashMap<>();
        for (String name : names) {
            checkMayDrop(table, name);
            if (hidden.put(name, Layout.HIDDEN + table.slotOf(name)) != null) {
                throw table.definition().noSuchColumn(name);
            }
        }
        return names.isEmpty() ? table : withNames(table, hidden);
    }

    private static void checkMayDrop(Table table, String name) {
        table.definition().column(name);
        if (table.slotOf(name) < table.keyColumns()) {
            throw ErrorCode.BAD_REQUEST.failure("column " + name + " is in the key of table " + table.name());
        }
        for (Index index : table.indexes()) {
            if (index.definition().columns().contains(name)) {
                throw ErrorCode.BAD_REQUEST.failure("column " + name + " of table " + table.name() + " is in the index "
                        + index.definition().name() + "; drop that first");
            }
        }
    }

    private static Table added(Table table, Addition addition) {
        Column column = addition.column();
        TableDefinition.validateName("column", column.name());
        Value initial = fitted(addition);
        if (!has(table, column.name())) {
            table.checkRoomForColumn();
            return table.withColumn(column, initial);
        }
        int slot = table.slotOf(column.name());
        if (slot < table.keyColumns()
                || !table.columnAt(slot).equals(column)
                || !table.defaultAt(slot).equals(initial)) {
            throw ErrorCode.ALREADY_DEFINED.failure(
                    "table " + table.name() + " has a column " + column.name() + " with another type or default");
        }
        return table;
    }

    private static Value fitted(Addition addition) {
        Column column = addition.column();
        Value initial = column.type().widen(addition.initial());
        byte[] encoded = Values.encode(List.of(initial));
        if (encoded[0] != Values.NULL && encoded[0] != column.type().tag()) {
            throw ErrorCode.WRONG_TYPE.failure("the default of column " + column.name() + " must be "
                    + column.type().label() + ", not " + Values.typeName(encoded[0]));
        }
        Failure.checkLimit(encoded.length, Limits.DEFAULT_BYTES, "bytes in the default of a column");
        return initial;
    }

    private static Table renamed(Table table, Map<String, String> names) {
        new TreeMap<>(names).forEach((from, to) -> {
            table.definition().column(from);
            TableDefinition.validateName("column", to);
        });
        TableDefinition visible = table.definition();
        Layout.withColumns(visible, columnsNamed(visible, names), named(visible.key(), names))
                .validate();
        return withNames(table, names);
    }

    private static Table withNames(Table table, Map<String, String> names) {
        TableDefinition stored = table.layout().stored();
        List<Index> indexes = new ArrayList<>();
        for (Index index : table.indexes()) {
            IndexDefinition old = index.definition();
            IndexDefinition definition = new IndexDefinition(old.name(), named(old.columns(), names), old.unique());
            indexes.add(new Index(index.id(), definition, index.state(), index.problem()));
        }
        return table.withStored(
                Layout.withColumns(stored, columnsNamed(stored, names), named(stored.key(), names)), indexes);
    }

    private static List<Column> columnsNamed(TableDefinition table, Map<String, String> names) {
        return table.columns().stream()
                .map(column -> new Column(names.getOrDefault(column.name(), column.name()), column.type()))
                .toList();
    }

    private static List<String> named(List<String> columns, Map<String, String> names) {
        return columns.stream().map(name -> names.getOrDefault(name, name)).toList();
    }

    public void write(ByteSink out) {
        out.writeList(drops, (column, to) -> to.writeString(column));
        out.writeList(additions, (addition, to) -> {
            to.writeString(addition.column().name())
                    .writeByte(addition.column().type().ordinal());
            Values.write(addition.initial(), to);
        });
        out.writeList(
                new TreeMap<>(renames).entrySet(),
                (names, to) -> to.writeString(names.getKey()).writeString(names.getValue()));
    }

    /** @param values reads a value from bytes that are not trusted */
    public static TableChange read(ByteSource in, Function<ByteSource, Value> values) {
        List<String> drops = in.readList(ByteSource::readString);
        List<Addition> additions = in.readList(from ->
                new Addition(new Column(from.readString(), from.readEnum(ColumnType.values())), values.apply(from)));
        Map<String, String> renames = new TreeMap<>();
        in.readList(from -> Map.entry(from.readString(), from.readString()))
                .forEach(names -> renames.put(names.getKey(), names.getValue()));
        return new TableChange(drops, additions, renames);
    }
}
