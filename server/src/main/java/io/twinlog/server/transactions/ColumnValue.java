package io.twinlog.server.transactions;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;

/** An operand that must give a value fit for one column. */
final class ColumnValue {
    final int slot;
    final Operand operand;
    private final Table table;
    private final int tag;

    ColumnValue(Table table, int slot, Operand operand) {
        this.table = table;
        this.slot = slot;
        this.operand = operand;
        this.tag = table.columnAt(slot).type().tag();
        if (operand instanceof Operand.Literal literal) {
            checkType(literal.encoded()[0]);
        }
    }

    String name() {
        return table.columnAt(slot).name();
    }

    /** Returns the offset of a value of the column's type, or of a null where the column allows one. */
    int evaluate(Frame frame) {
        int offset = operand.evaluate(frame);
        int found = frame.tag(offset);
        if (found == tag) {
            return offset;
        }
        checkType(found);
        return found == Values.NULL ? offset : frame.add(Value.of(Operand.Sum.toDouble(frame, offset)));
    }

    private void checkType(int found) {
        boolean fits = found == tag
                || (found == Values.NULL && slot >= table.keyColumns())
                || (found == Values.INT64 && tag == Values.DOUBLE);
        if (!fits) {
            throw table.wrongType(slot, found);
        }
    }

    /** Leaves the key, or the start of one, in the frame's key sink. */
    static void buildKey(ColumnValue[] columns, Frame frame) {
        frame.key.truncate(0);
        for (ColumnValue column : columns) {
            int offset = column.evaluate(frame);
            byte[] memory = frame.memory.array();
            // Before it is copied: one argument can fill every column.
            checkKeyBytes(frame.key.size() + Values.end(memory, offset) - offset);
            Keys.append(memory, offset, frame.key);
        }
        checkKeyBytes(frame.key.size());
    }

    private static void checkKeyBytes(int bytes) {
        Failure.checkLimit(bytes, Limits.KEY_BYTES, "bytes in a key");
    }

    static byte[] key(ColumnValue[] columns, Frame frame) {
        buildKey(columns, frame);
        return frame.key.toByteArray();
    }
}
