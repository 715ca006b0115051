package io.twinlog.protocol;

import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.regex.Pattern;

/**
 * A table as its creator gave it.
 *
 * @param ordered false makes a memory table faster and smaller by hashing its first key column; a range must then fix
 *     that column, and a scan of the whole table comes in no useful order
 */
public record TableDefinition(String name, Storage storage, List<Column> columns, List<String> key, boolean ordered) {
    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9_][A-Za-z0-9_.-]*");

    public TableDefinition {
        columns = List.copyOf(columns);
        key = List.copyOf(key);
    }

    /** Throws a {@link Failure} that names the first thing wrong with this definition. */
    public void validate() {
        validateName("table", storage == Storage.DISK ? Drafts.finalName(name) : name);
        if (storage == Storage.DISK && !ordered) {
            throw ErrorCode.BAD_REQUEST.failure("table " + name + ": a disk table is always ordered");
        }
        Failure.checkLimit(columns.size(), Limits.COLUMNS, "columns in a table");
        Set<String> names = new HashSet<>();
        for (Column column : columns) {
            validateName("column", column.name());
            if (!names.add(column.name())) {
                throw ErrorCode.BAD_REQUEST.failure("table " + name + " has two columns named " + column.name());
            }
        }
        validateKey("the key", key);
    }

    /** Checks the columns of the key or of an index. */
    public void validateKey(String what, List<String> keyColumns) {
        Failure.checkLimit(keyColumns.size(), Limits.KEY_COLUMNS, "columns in a key");
        if (keyColumns.isEmpty() || Set.copyOf(keyColumns).size() < keyColumns.size()) {
            throw ErrorCode.BAD_REQUEST.failure(what + " of table " + name + " needs one or more columns, each once");
        }
        keyColumns.forEach(this::column);
    }

    static void validateName(String what, String name) {
        Failure.checkLimit(name.length(), Limits.NAME_LENGTH, "characters in the name of a " + what);
        if (!NAME.matcher(name).matches()) {
            throw ErrorCode.BAD_REQUEST.failure("the " + what + " name " + Failure.quote(name)
                    + " may hold only letters, digits, '_', '.' and '-', and not start with the last two");
        }
    }

    TableDefinition named(String other) {
        return new TableDefinition(other, storage, columns, key, ordered);
    }

    public Column column(String columnName) {
        for (Column column : columns) {
            if (column.name().equals(columnName)) {
                return column;
            }
        }
        throw noSuchColumn(columnName);
    }

    Failure noSuchColumn(String columnName) {
        return ErrorCode.NO_SUCH_COLUMN.failure("table " + name + " has no column " + Failure.quote(columnName));
    }

    public void write(ByteSink out) {
        out.writeString(name).writeByte(storage.ordinal());
        out.writeList(
                columns,
                (column, to) ->
                        to.writeString(column.name()).writeByte(column.type().ordinal()));
        out.writeList(key, (column, to) -> to.writeString(column)).writeBoolean(ordered);
    }

    public static TableDefinition read(ByteSource in) {
        return new TableDefinition(
                in.readString(),
                in.readEnum(Storage.values()),
                in.readList(from -> new Column(from.readString(), from.readEnum(ColumnType.values()))),
                in.readList(ByteSource::readString),
                in.readBoolean());
    }
}
