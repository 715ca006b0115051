package io.twinlog.protocol;

import java.util.List;
import java.util.Optional;

/**
 * Selects the writes to a memory table that replace a row which had some text in one column.
 *
 * <p>It travels as the prefix of a {@link Command.Watch}, which begins with a null as no key does.
 *
 * @param deleted whether it selects the deletes of such rows instead, which needs feature level 6
 */
public record ReplacedRows(String column, String text, boolean deleted) {
    public ReplacedRows(String column, String text) {
        this(column, text, false);
    }

    public List<Value> toPrefix() {
        return deleted
                ? List.of(Value.NULL, Value.of(column), Value.of(text), Value.NULL)
                : List.of(Value.NULL, Value.of(column), Value.of(text));
    }

    public static Optional<ReplacedRows> inPrefix(List<Value> prefix) {
        boolean deleted = prefix.size() == 4 && prefix.get(3) instanceof Value.Null;
        return (prefix.size() == 3 || deleted)
                        && prefix.get(0) instanceof Value.Null
                        && prefix.get(1) instanceof Value.Text column
                        && prefix.get(2) instanceof Value.Text text
                ? Optional.of(new ReplacedRows(column.value(), text.value(), deleted))
                : Optional.empty();
    }

    /** The column's number among those outside the key. Throws a {@link Failure} if it cannot be watched. */
    public int columnIn(Table table) {
        int slot = table.slotOf(column);
        if (table.definition().storage() != Storage.MEMORY
                || slot < table.keyColumns()
                || table.isAdded(slot)
                || table.columnAt(slot).type() != ColumnType.STRING) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "replaced rows can be watched only by a string outside the key that a memory table was created with");
        }
        return slot - table.keyColumns();
    }

    /** As a row stores it. */
    public byte[] encodedText() {
        byte[] encoded = Values.encode(List.of(Value.of(text)));
        Failure.checkLimit(encoded.length, Limits.KEY_BYTES, "bytes in a watched value");
        return encoded;
    }
}
