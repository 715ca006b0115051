package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeptResults;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.program.Expression;
import java.util.Arrays;
import java.util.Map;

/** A compiled {@link io.twinlog.protocol.program.Expression}. */
sealed interface Operand {
    /** Returns the offset of the value in the frame's memory. */
    int evaluate(CallFrame frame);

    /** Names the usual classes, so that the JIT compiler can inline their {@link #evaluate}. */
    static int valueOf(Operand operand, CallFrame frame) {
        if (operand instanceof Argument argument) {
            return argument.evaluate(frame);
        } else if (operand instanceof ColumnOf column) {
            return column.evaluate(frame);
        }
        return operand instanceof Literal literal ? literal.evaluate(frame) : operand.evaluate(frame);
    }

    /** Whether the value is known before any row is read. */
    default boolean isKnownEarly() {
        return this instanceof Literal || this instanceof Argument;
    }

    record Literal(byte[] encoded) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            int offset = frame.memory.size();
            frame.memory.writeRaw(encoded);
            return offset;
        }
    }

    record Argument(int index) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            return frame.argument(index);
        }
    }

    /** @param added whether the row as it is stored may lack the column */
    record ColumnOf(int step, int slot, int keyColumns, boolean added) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            return frame.column(step, slot, keyColumns);
        }
    }

    /** An added column of the row that the step itself writes. An upsert that finds none starts from the default. */
    record OwnColumn(ColumnOf found, byte[] encodedDefault) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            if (frame.hasFound(found.step)) {
                return found.evaluate(frame);
            }
            int offset = frame.memory.size();
            frame.memory.writeRaw(encodedDefault);
            return frame.checked(offset);
        }
    }

    /** @param offset among the literals of its filter */
    record FilterLiteral(int offset) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            return frame.filterLiteralsAt + offset;
        }
    }

    record CountOf(int step) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            return frame.addNumber(Values.INT64, frame.countOf(step));
        }
    }

    /** The moment at which a time to live that starts now runs out, or null for none. */
    record Expiry(Operand ttlMs) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            int offset = ttlMs.evaluate(frame);
            if (frame.tag(offset) == Values.NULL) {
                return offset;
            } else if (frame.tag(offset) != Values.INT64) {
                throw ErrorCode.WRONG_TYPE.failure("ttlMs takes int64, not " + Values.typeName(frame.tag(offset)));
            }
            long millis = Values.bits(frame.memory.array(), offset);
            if (millis < 1 || millis > Limits.ROW_MAX_TTL_MS) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "ttlMs is " + millis + "; it must be from 1 to " + Limits.ROW_MAX_TTL_MS);
            }
            return frame.addNumber(Values.INT64, frame.state().expiryClock().nowMillis() + millis);
        }
    }

    /** @param inRecord whether it goes into a keyed request's record, where results are followed by their tables */
    record Context(Expression.Context what, boolean inRecord, Map<Integer, Long> indexedByStep) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            int offset = frame.memory.size();
            if (what == Expression.Context.POSITION) {
                return frame.addNumber(Values.INT64, frame.state().position());
            } else if (what == Expression.Context.CALLER) {
                Values.write(Value.of(frame.principal()), frame.memory);
            } else {
                ByteSink results = frame.results();
                Failure.checkLimit(results.size(), Limits.KEPT_RESULT_BYTES, "bytes of results to keep for a retry");
                Version earlier =
                        new Version(frame.state().epoch(), frame.state().position());
                byte[] tables = inRecord
                        ? KeptResults.tablesOf(
                                Arrays.copyOf(results.array(), results.size()),
                                frame.state().schema(),
                                indexedByStep)
                        : new byte[0];
                frame.memory
                        .writeByte(Values.BYTES)
                        .writeVarLong((long) Version.BYTES + results.size() + tables.length);
                frame.memory
                        .writeRaw(earlier.toBytes())
                        .writeRaw(results.array(), 0, results.size())
                        .writeRaw(tables);
            }
            return frame.checked(offset);
        }
    }

    /** A value that a caller puts into the record of a keyed request, which it may do with no right on any disk table. */
    record RecordColumn(String name, Operand given) implements Operand {
        /** The results that the node itself gathers have their own limit. */
        static Operand bounded(String name, Operand given) {
            return name.equals("results") && given instanceof Context ? given : new RecordColumn(name, given);
        }

        @Override
        public int evaluate(CallFrame frame) {
            int offset = given.evaluate(frame);
            byte[] memory = frame.memory.array();
            if (!name.equals(Table.TTL)) {
                Failure.checkLimit(
                        Values.end(memory, offset) - offset,
                        mostBytes(frame),
                        "bytes in a column of a keyed request's record");
            } else if (frame.tag(offset) != Values.INT64 || Values.bits(memory, offset) > Limits.REQUEST_KEY_TTL_MS) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "the record of a keyed request lasts at most " + Limits.REQUEST_KEY_TTL_MS + " ms");
            }
            return offset;
        }

        /** Whoever can write a table may keep as long an answer as a transaction's results. */
        private int mostBytes(CallFrame frame) {
            return switch (name) {
                case "answer" -> frame.callerWritesAnyTable() ? Limits.ROW_BYTES : KeyedRequests.ANSWER_BYTES;
                case "results" -> KeyedRequests.ANSWER_BYTES;
                default -> 256;
            };
        }
    }

    record Sum(Operand left, Operand right) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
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

        static double toDouble(CallFrame frame, int offset) {
            return frame.tag(offset) == Values.DOUBLE
                    ? Double.longBitsToDouble(Values.bits(frame.memory.array(), offset))
                    : (double) toLong(frame, offset);
        }

        private static long toLong(CallFrame frame, int offset) {
            return switch (frame.tag(offset)) {
                case Values.NULL -> 0;
                case Values.INT64 -> Values.bits(frame.memory.array(), offset);
                default -> throw ErrorCode.WRONG_TYPE.failure("cannot add a " + Values.typeName(frame.tag(offset)));
            };
        }
    }

    record Concat(Operand left, Operand right) implements Operand {
        @Override
        public int evaluate(CallFrame frame) {
            int a = part(left, frame);
            int b = part(right, frame);
            int tag = Math.max(frame.tag(a), frame.tag(b));
            int other = Math.min(frame.tag(a), frame.tag(b));
            if (tag > Values.BYTES || (other != tag && other != Values.NULL)) {
                throw ErrorCode.WRONG_TYPE.failure(
                        "cannot join " + Values.typeName(frame.tag(a)) + " and " + Values.typeName(frame.tag(b)));
            }
            if (tag == Values.NULL) {
                frame.countTerm();
                return CallFrame.EMPTY;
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

        private static int part(Operand operand, CallFrame frame) {
            int offset = operand.evaluate(frame);
            return offset == CallFrame.EMPTY ? CallFrame.NULL : offset;
        }
    }
}
