package io.twinlog.transactions.execute;

import io.twinlog.protocol.Table;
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
    int evaluate(CallFrame frame) {
        int offset = Operand.valueOf(operand, frame);
        int found = frame.tag(offset);
        if (found == tag) {
            return offset;
        } else if (offset == CallFrame.EMPTY && tag == Values.BYTES) {
            return frame.addEmptyBytes();
        }
        checkType(found);
        return found == Values.NULL
                ? offset
                : frame.addNumber(tag, Double.doubleToLongBits(Operand.Sum.toDouble(frame, offset)));
    }

    /** Like {@link #evaluate}, but for a comparison, which an int64 enters as it is and not as the nearest double. */
    int evaluateExactly(CallFrame frame) {
        if (tag != Values.DOUBLE) {
            return evaluate(frame);
        }
        int offset = operand.evaluate(frame);
        checkType(frame.tag(offset));
        return offset;
    }

    private void checkType(int found) {
        boolean fits = found == tag
                || (found == Values.NULL && allowsNull())
                || (found == Values.INT64 && tag == Values.DOUBLE);
        if (!fits) {
            throw table.wrongType(slot, found);
        }
    }

    boolean isSameAs(ColumnValue other) {
        return tag == other.tag && allowsNull() == other.allowsNull() && operand.equals(other.operand);
    }

    private boolean allowsNull() {
        return slot >= table.keyColumns();
    }
}
