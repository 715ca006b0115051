package io.twinlog.server.transactions;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import java.util.Base64;
import java.util.List;

/**
 * The working memory of a running program, reused from run to run. Arguments, found rows and computed values all lie
 * in one sink, in their stored encoding, so that a value is just an offset and a run allocates almost nothing.
 */
public final class Frame {
    /** The offset of a null. */
    static final int NULL = 0;

    private static final int NOT_FOUND = -1;

    final ByteSink memory = new ByteSink(4096);
    final ByteSink key = new ByteSink(256);
    final ByteSink value = new ByteSink(1024);
    private int[] arguments = new int[16];
    private int argumentCount;
    private int[] rowKeys = new int[16];
    private int[] rowValues = new int[16];
    private String principal = "";
    private long checkedLease;
    private long examinedBytes;

    void begin(byte[] encodedArguments, int steps, String caller) {
        principal = caller;
        checkedLease = 0;
        examinedBytes = 0;
        memory.clear();
        memory.writeByte(Values.NULL).writeRaw(encodedArguments);
        argumentCount = 0;
        for (ByteSource in = new ByteSource(encodedArguments); in.hasRemaining(); Values.skip(in)) {
            if (argumentCount == arguments.length) {
                Failure.checkLimit(argumentCount + 1L, Limits.ARGUMENTS, "arguments");
                arguments = Arrays.copyOf(arguments, argumentCount * 2);
            }
            arguments[argumentCount++] = 1 + in.position();
        }
        if (steps > rowKeys.length) {
            rowKeys = new int[steps];
            rowValues = new int[steps];
        }
        Arrays.fill(rowValues, 0, steps, NOT_FOUND);
    }

    int argument(int index) {
        if (index >= argumentCount) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the program uses argument " + index + " (counting from 0), but " + argumentCount + " were given");
        }
        return arguments[index];
    }

    /** Notes that a step found the row of the current key, with its value at this offset. Returns the key's offset. */
    int found(int step, int valueOffset) {
        rowValues[step] = valueOffset;
        rowKeys[step] = memory.size();
        memory.writeRaw(key.array(), 0, key.size());
        return rowKeys[step];
    }

    /** For a step whose rows cannot be referred to. */
    void foundSome(int step) {
        rowValues[step] = NULL;
    }

    boolean hasFound(int step) {
        return rowValues[step] != NOT_FOUND;
    }

    /** The offset of a column of the row that a step found. */
    int column(int step, int slot, int keyColumns) {
        if (!hasFound(step)) {
            return NULL;
        }
        byte[] array = memory.array();
        if (slot < keyColumns) {
            int at = rowKeys[step];
            for (int i = 0; i < slot; i++) {
                at = Keys.columnEnd(array, at);
            }
            examine(at - rowKeys[step]);
            int offset = memory.size();
            Keys.appendAsValue(array, at, memory);
            return checked(offset);
        }
        examine(2 * (slot - keyColumns));
        int at = firstColumn(step);
        for (int i = keyColumns; i < slot; i++) {
            at = Values.end(array, at);
        }
        return at;
    }

    /** The offset of the first column outside the key of the row that a step found. The others follow it. */
    int firstColumn(int step) {
        int at = rowValues[step];
        while (memory.array()[at++] < 0) {
            // Past the lease number.
        }
        return at;
    }

    long leaseOfRow(int step) {
        return hasFound(step) ? source(rowValues[step]).readVarLong() : 0;
    }

    /** The number of the lease that the value at this offset names, which must be open and the caller's. */
    long namedLease(Workspace workspace, int offset) {
        if (tag(offset) != Values.BYTES) {
            throw ErrorCode.WRONG_TYPE.failure("a lease is expected, not " + Values.typeName(tag(offset)));
        }
        int start = Values.contentStart(memory.array(), offset);
        Version granted =
                Version.read(new ByteSource(memory.array(), start, Values.end(memory.array(), offset) - start));
        if (checkedLease == 0 || granted.position() != checkedLease || granted.epoch() != workspace.state.epoch()) {
            checkedLease =
                    Lease.open(workspace, granted, false).ownedBy(principal).number();
        }
        return checkedLease;
    }

    int tag(int offset) {
        return memory.array()[offset];
    }

    Value decode(int offset) {
        return Values.read(source(offset));
    }

    /** Puts a computed value in memory and returns its offset. */
    int add(Value computed) {
        int offset = memory.size();
        Values.write(computed, memory);
        return checked(offset);
    }

    int checked(int offset) {
        examine(0);
        return offset;
    }

    /** Counts work that leaves nothing in memory, since a small program can ask for any amount of it. */
    void examine(int bytes) {
        examinedBytes += bytes;
        Failure.checkLimit(
                workingBytes(), Limits.WORKING_BYTES, "bytes of arguments, rows, and values computed or compared");
    }

    long workingBytes() {
        return memory.size() + examinedBytes;
    }

    private ByteSource source(int offset) {
        return new ByteSource(memory.array(), offset, memory.size() - offset);
    }

    /** For a message. */
    public static String describe(List<Value> values) {
        return String.join(", ", values.stream().map(Frame::describe).toList());
    }

    private static String describe(Value value) {
        return switch (value) {
            case Value.Null _ -> "null";
            case Value.Text text -> Failure.quote(text.value());
            case Value.Bytes bytes -> Failure.quote(Base64.getEncoder().encodeToString(bytes.value()));
            case Value.Int64 number -> Long.toString(number.value());
            case Value.Float64 number -> Double.toString(number.value());
            case Value.Bool flag -> Boolean.toString(flag.value());
        };
    }
}
