package io.twinlog.core.transactions;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Values;

/** A compiled {@link io.twinlog.protocol.program.Expression}. */
sealed interface Operand {
    /** Returns the offset of the value in the frame's memory. */
    int evaluate(Frame frame);

    /** Whether the value is known before any row is read. */
    default boolean isKnownEarly() {
        return this instanceof Literal || this instanceof Argument;
    }

    record Literal(byte[] encoded) implements Operand {
        @Override
        public int evaluate(Frame frame) {
            int offset = frame.memory.size();
            frame.memory.writeRaw(encoded);
            return offset;
        }
    }

    record Argument(int index) implements Operand {
        @Override
        public int evaluate(Frame frame) {
            return frame.argument(index);
        }
    }

    record ColumnOf(int step, int slot, int keyColumns) implements Operand {
        @Override
        public int evaluate(Frame frame) {
            return frame.column(step, slot, keyColumns);
        }
    }

    record Sum(Operand left, Operand right) implements Operand {
        @Override
        public int evaluate(Frame frame) {
            int a = left.evaluate(frame);
            int b = right.evaluate(frame);
            if (frame.tag(a) == Values.DOUBLE || frame.tag(b) == Values.DOUBLE) {
                double sum = toDouble(frame, a) + toDouble(frame, b);
                if (!Double.isFinite(sum)) {
                    throw ErrorCode.BAD_REQUEST.failure("a sum is not a finite double");
                }
                return frame.addNumber(Values.DOUBLE, Double.doubleToLongBits(sum));
            }
            try {
                return frame.addNumber(Values.INT64, Math.addExact(toLong(frame, a), toLong(frame, b)));
            } catch (ArithmeticException _) {
                throw ErrorCode.BAD_REQUEST.failure("a sum does not fit an int64");
            }
        }

        static double toDouble(Frame frame, int offset) {
            return frame.tag(offset) == Values.DOUBLE
                    ? Double.longBitsToDouble(Values.bits(frame.memory.array(), offset))
                    : (double) toLong(frame, offset);
        }

        private static long toLong(Frame frame, int offset) {
            return switch (frame.tag(offset)) {
                case Values.NULL -> 0;
                case Values.INT64 -> Values.bits(frame.memory.array(), offset);
                default -> throw ErrorCode.WRONG_TYPE.failure("cannot add a " + Values.typeName(frame.tag(offset)));
            };
        }
    }

    record Concat(Operand left, Operand right) implements Operand {
        @Override
        public int evaluate(Frame frame) {
            int a = left.evaluate(frame);
            int b = right.evaluate(frame);
            int tag = Math.max(frame.tag(a), frame.tag(b));
            int other = Math.min(frame.tag(a), frame.tag(b));
            if (tag > Values.BYTES || (other != tag && other != Values.NULL)) {
                throw ErrorCode.WRONG_TYPE.failure(
                        "cannot join " + Values.typeName(frame.tag(a)) + " and " + Values.typeName(frame.tag(b)));
            }
            if (tag == Values.NULL) {
                return Frame.NULL;
            }
            byte[] array = frame.memory.array();
            int aStart = Values.contentStart(array, a);
            int bStart = Values.contentStart(array, b);
            int aLength = Values.end(array, a) - aStart;
            int bLength = Values.end(array, b) - bStart;
            Failure.checkLimit((long) aLength + bLength, Limits.ROW_BYTES, "bytes in a joined value");
            int offset = frame.memory.size();
            frame.memory.writeByte(tag).writeVarLong((long) aLength + bLength);
            frame.memory.writeRaw(array, aStart, aLength).writeRaw(array, bStart, bLength);
            return frame.checked(offset);
        }
    }
}
