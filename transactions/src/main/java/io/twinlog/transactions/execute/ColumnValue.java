package io.twinlog.transactions.execute;

import io.twinlog.protocol.Table;
import io.twinlog.protocol.Values;

/** An operand that must give a value fit for one column. */
final class ColumnValue {
    final int slot;
    final Operand operand;
    final int tag;

    /** The operand's number if it is an argument, as most are, and otherwise -1. */
    final int argument;

    private final Table table;

    ColumnValue(Table table, int slot, Operand operand) {
        this.table = table;
        this.slot = slot;
        this.operand = operand;
        this.tag = table.columnAt(slot).type().tag();
        this.argument = operand instanceof Operand.Argument(int index) ? index : -1;
        if (operand instanceof Operand.Literal literal) {
            checkType(literal.encoded()[0]);
        }
    }

    String name() {
        return table.columnAt(slot).name();
    }

    /** Returns the offset of a value of the column's type, or of a null where the column allows one. */
    int evaluate(CallFrame frame) {
        int offset = argument >= 0 ? frame.argument(argument) : Operand.valueOf(operand, frame);
        return frame.tag(offset) == tag ? offset : convert(frame, offset);
    }

    private int convert(CallFrame frame, int offset) {
        int found = frame.tag(offset);
        if (offset == CallFrame.EMPTY && tag == Values.BYTES) {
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
