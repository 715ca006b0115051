package io.twinlog.transactions.execute;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.TopicMatcher;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.program.Condition;
import java.util.Arrays;

/** A compiled {@link Condition}. */
sealed interface CompiledCondition {

    record Found(int step) implements CompiledCondition {}

    record Not(CompiledCondition inner) implements CompiledCondition {}

    /** The first check with the deciding value decides. */
    record ShortCircuit(CompiledCondition[] checks, boolean deciding) implements CompiledCondition {
        private boolean holds(CallFrame frame) {
            for (CompiledCondition check : checks) {
                if (CompiledCondition.holds(check, frame) == deciding) {
                    return deciding;
                }
            }
            return !deciding;
        }
    }

    record Compare(Operand left, Condition.Relation relation, Operand right) implements CompiledCondition {
        private boolean holds(CallFrame frame) {
            int a = Operand.valueOf(left, frame);
            int b = Operand.valueOf(right, frame);
            int order = order(frame, a, b);
            return switch (relation) {
                case EQ -> order == 0;
                case NE -> order != 0;
                case LT -> order < 0;
                case LE -> order <= 0;
                case GT -> order > 0;
                case GE -> order >= 0;
                case STARTS_WITH -> startsWith(frame.memory.array(), a, b);
                case MATCHES_FILTER, MATCHES_TOPIC -> throw new IllegalStateException("it is compiled to a match");
            };
        }
    }

    /** @param isFixed the pattern is the same for each row of a scan, which checks it once */
    record Match(Operand text, Operand pattern, boolean isFilter, boolean isFixed) implements CompiledCondition {
        /** The matcher is good until the frame's memory next changes. */
        TopicMatcher checkedMatcher(CallFrame frame) {
            return matcher(frame, true);
        }

        private TopicMatcher matcher(CallFrame frame, boolean checks) {
            int at = Operand.valueOf(pattern, frame);
            byte[] array = frame.memory.array();
            requireString(array[at]);
            int start = Values.contentStart(array, at);
            int end = Values.end(array, at);
            // A filter is read only as far as the text goes, but a + may make the matcher read the whole of a topic.
            frame.examine(checks || !isFilter ? end - start : 0);
            TopicMatcher matcher = TopicMatcher.of(isFilter, array, start, end);
            return checks ? matcher.check() : matcher;
        }

        private boolean holds(CallFrame frame) {
            int at = Operand.valueOf(text, frame);
            TopicMatcher matcher = matcher(frame, !isFixed);
            byte[] array = frame.memory.array();
            if (array[at] == Values.NULL) {
                return false;
            }
            requireString(array[at]);
            int start = Values.contentStart(array, at);
            int end = Values.end(array, at);
            frame.examine(end - start);
            return matcher.matches(array, start, end);
        }

        private static void requireString(int tag) {
            if (tag != Values.STRING) {
                throw ErrorCode.WRONG_TYPE.failure("topics and topic filters are strings, not " + Values.typeName(tag));
            }
        }
    }

    /** Tests of the class cost less than a call through the interface. */
    static boolean holds(CompiledCondition check, CallFrame frame) {
        frame.countTerm();
        if (check instanceof Found found) {
            return frame.hasFound(found.step);
        } else if (check instanceof Compare compare) {
            return compare.holds(frame);
        } else if (check instanceof Match match) {
            return match.holds(frame);
        }
        return check instanceof Not not ? !holds(not.inner, frame) : ((ShortCircuit) check).holds(frame);
    }

    /** The two can be compared. */
    private static boolean startsWith(byte[] array, int a, int b) {
        if (array[a] == Values.NULL || array[b] == Values.NULL) {
            return false;
        } else if (array[a] != Values.STRING && array[a] != Values.BYTES) {
            throw ErrorCode.WRONG_TYPE.failure("startsWith takes strings or bytes, not " + Values.typeName(array[a]));
        }
        int aStart = Values.contentStart(array, a);
        int bStart = Values.contentStart(array, b);
        int bEnd = Values.end(array, b);
        return Arrays.equals(
                array, aStart, Math.min(Values.end(array, a), aStart + bEnd - bStart), array, bStart, bEnd);
    }

    /** The order of two values in the frame's memory, which is their order as keys. */
    static int order(CallFrame frame, int a, int b) {
        byte[] array = frame.memory.array();
        int aTag = array[a];
        int bTag = array[b];
        if (aTag == Values.NULL || bTag == Values.NULL) {
            return Integer.compare(aTag, bTag);
        }
        if (aTag == Values.INT64 && bTag == Values.INT64) {
            return Long.compare(Values.bits(array, a), Values.bits(array, b));
        }
        if (isNumber(aTag) && isNumber(bTag)) {
            int rounded = Double.compare(Operand.Sum.toDouble(frame, a) + 0.0, Operand.Sum.toDouble(frame, b) + 0.0);
            if (rounded != 0 || aTag == bTag) {
                return rounded;
            }
            return aTag == Values.INT64 ? toItsDouble(Values.bits(array, a)) : -toItsDouble(Values.bits(array, b));
        }
        boolean emptyBytes =
                (a == CallFrame.EMPTY && bTag == Values.BYTES) || (b == CallFrame.EMPTY && aTag == Values.BYTES);
        if (aTag != bTag && !emptyBytes) {
            throw ErrorCode.WRONG_TYPE.failure(
                    "cannot compare " + Values.typeName(aTag) + " with " + Values.typeName(bTag));
        }
        if (aTag == Values.BOOL) {
            return Boolean.compare(array[a + 1] != 0, array[b + 1] != 0);
        }
        int aStart = Values.contentStart(array, a);
        int bStart = Values.contentStart(array, b);
        int aEnd = Values.end(array, a);
        int bEnd = Values.end(array, b);
        frame.examine(Math.min(aEnd - aStart, bEnd - bStart));
        return Arrays.compareUnsigned(array, aStart, aEnd, array, bStart, bEnd);
    }

    private static boolean isNumber(int tag) {
        return tag == Values.INT64 || tag == Values.DOUBLE;
    }

    /** The order of an int64 and the double that it rounds to. Above 2^53 they may differ. */
    private static int toItsDouble(long number) {
        double rounded = (double) number;
        return rounded >= 0x1p63 ? -1 : Long.compare(number, (long) rounded);
    }
}
