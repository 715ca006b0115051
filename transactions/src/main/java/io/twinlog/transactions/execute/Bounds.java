package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Sieve;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The compiled bounds of a scan, each a run of leading columns and empty if not given. */
record Bounds(
        Table table,
        boolean ordered,
        CompiledKey prefix,
        CompiledKey from,
        CompiledKey to,
        CompiledKey after,
        @Nullable ColumnValue startsWith,
        boolean descending) {
    Bounds {
        if (!ordered && prefix.length() == 0 && (from.length() + to.length() > 0 || startsWith != null || descending)) {
            throw ErrorCode.BAD_REQUEST.failure("table " + table.name() + " was created with ordered set to false, so a"
                    + (descending ? " descending scan" : " range") + " needs a prefix that fixes column "
                    + table.columnAt(0).name());
        }
    }

    KeyRange range(CallFrame frame) {
        return range(frame, null);
    }

    KeyRange range(CallFrame frame, @Nullable Sieve sieve) {
        if (!ordered && prefix.length() == 0) {
            return KeyRange.whole(table, after.length() == 0 ? null : after.bytes(frame));
        }
        byte[] low = prefix.bytes(frame);
        byte[] high = Keys.endOfPrefix(low);
        if (from.length() > 0) {
            low = higher(low, from.bytes(frame));
        }
        if (startsWith != null) {
            byte[] start = startOf(startsWith, frame);
            low = higher(low, start);
            high = lower(high, aboveAllWith(start));
        }
        byte[] shared = sieve == null ? null : commonStart(sieve, frame);
        if (shared != null) {
            low = higher(low, shared);
            high = lower(high, aboveAllWith(shared));
        }
        if (after.length() > 0 && descending) {
            high = lower(high, after.bytes(frame));
        } else if (after.length() > 0) {
            low = higher(low, Keys.successor(after.bytes(frame)));
        }
        if (to.length() > 0) {
            high = lower(high, to.bytes(frame));
        }
        return new KeyRange(low, high, false, null, descending, sieve);
    }

    /** As {@link #startOf}, for what all matches begin with. It keeps a scan's lock off the rest of the table. */
    private byte @Nullable [] commonStart(Sieve sieve, CallFrame frame) {
        if (sieve.column() != prefix.length()) {
            return null;
        }
        byte[] text = Keys.encode(List.of(Value.of(sieve.matcher().commonStart())));
        byte[] start = new ByteSink().writeRaw(prefix.bytes(frame)).toByteArrayWith(text);
        return start.length <= Limits.KEY_BYTES ? start : null;
    }

    /** The prefix, and then the text as a whole column. Locks need a lower bound of whole columns. */
    private byte[] startOf(ColumnValue text, CallFrame frame) {
        ByteSink start = new ByteSink().writeRaw(prefix.bytes(frame));
        int at = text.evaluate(frame);
        if (frame.tag(at) == Values.NULL) {
            throw ErrorCode.WRONG_TYPE.failure("column " + text.name() + " cannot start with null");
        }
        Failure.checkLimit(Values.end(frame.memory.array(), at) - at, Limits.KEY_BYTES, "bytes in a key");
        Keys.append(frame.memory.array(), at, start);
        Failure.checkLimit(start.size(), Limits.KEY_BYTES, "bytes in a key");
        return start.toByteArray();
    }

    private static byte[] aboveAllWith(byte[] start) {
        // The last two bytes only end the text.
        int length = start.length - 2;
        while (start[length - 1] == (byte) 0xFF) {
            length--;
        }
        byte[] above = Arrays.copyOf(start, length);
        above[length - 1]++;
        return above;
    }

    private static byte[] lower(byte[] a, byte[] b) {
        return Arrays.compareUnsigned(a, b) < 0 ? a : b;
    }

    private static byte[] higher(byte[] a, byte[] b) {
        return Arrays.compareUnsigned(a, b) < 0 ? b : a;
    }
}
