package io.twinlog.protocol;

import java.util.List;
import java.util.Optional;

/**
 * Selects the writes to a memory table that replace a row which had some text in one column. Deletes are left out.
 *
 * <p>It travels as the prefix of a {@link Command.Watch}, which begins with a null as no key does. So a node of release 0.5, or any
 * below feature level 5, refuses just that watch.
 */
public record ReplacedRows(String column, String text) {
    public List<Value> toPrefix() {
        return List.of(Value.NULL, Value.of(column), Value.of(text));
    }

    public static Optional<ReplacedRows> inPrefix(List<Value> prefix) {
        return prefix.size() == 3
                        && prefix.get(0) instanceof Value.Null
                        && prefix.get(1) instanceof Value.Text column
                        && prefix.get(2) instanceof Value.Text text
                ? Optional.of(new ReplacedRows(column.value(), text.value()))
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
