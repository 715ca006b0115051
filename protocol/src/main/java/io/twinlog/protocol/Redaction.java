package io.twinlog.protocol;

import java.util.function.IntConsumer;
import java.util.function.Predicate;

/**
 * Takes out of a stored row what must not leave a node: the values of dropped columns, which stay in a row until it is next written, and
 * {@linkplain KeptResults kept results} and errors that the caller may no longer see.
 */
public final class Redaction {
    private static final int RESULTS = KeyedRequests.placeInValue("results");
    private static final int ERROR = KeyedRequests.placeInValue("error");
    private static final Value WITHHELD_MESSAGE = Value.of(
            "this request has failed before; the message is withheld, since it may quote data that was dropped or may not be read");

    private Redaction() {}

    public static boolean isNeededFor(Table table) {
        return !table.droppedSlots().isEmpty() || KeyedRequests.isTable(table.name());
    }

    /** @param mayRead whether the caller may read the table of a name */
    public static byte[] apply(Table table, byte[] value, Schema schema, Predicate<String> mayRead) {
        return apply(table, value, schema, mayRead, parts -> {});
    }

    /** @param onParts hears how many steps and rows of kept results there are to go through */
    public static byte[] apply(
            Table table, byte[] value, Schema schema, Predicate<String> mayRead, IntConsumer onParts) {
        byte[] row = withoutDropped(table, value);
        int at = KeyedRequests.isTable(table.name()) ? StoredRow.columnStartIfAny(row, 0, row.length, RESULTS) : -1;
        if (at < 0 || !(Values.read(new ByteSource(row, at, row.length - at)) instanceof Value.Bytes kept)) {
            return row;
        }
        int end = Values.end(row, at);
        ByteSink out = new ByteSink(row.length).writeRaw(row, 0, at);
        byte[] shown = KeptResults.redact(kept.value(), schema, mayRead, onParts);
        Values.write(Value.of(shown), out);
        int error = KeptResults.isWithheld(shown) ? StoredRow.columnStartIfAny(row, 0, row.length, ERROR) : -1;
        if (error >= 0 && row[error] != Values.NULL) {
            // The message lies between the results and the code.
            Values.write(WITHHELD_MESSAGE, out);
            end = error;
        }
        return out.writeRaw(row, end, row.length - end).toByteArray();
    }

    static byte[] withoutDropped(Table table, byte[] value) {
        int at = StoredRow.columnStart(value, 0, 0);
        ByteSink out = new ByteSink(value.length);
        int copied = 0;
        for (int slot = table.keyColumns(); at < value.length; slot++) {
            int end = Values.end(value, at);
            if (end <= at || end > value.length) {
                // Kept results hold whatever their owner has written.
                throw new MalformedException("a value passes the end of its row");
            }
            if (slot < table.slotCount() && table.isDropped(slot)) {
                out.writeRaw(value, copied, at - copied).writeByte(Values.NULL);
                copied = end;
            }
            at = end;
        }
        return out.writeRaw(value, copied, at - copied).toByteArray();
    }
}
