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
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * The working memory of a running program, reused from run to run. Arguments, found rows and computed values all lie
 * in one sink, in their stored encoding, so that a value is just an offset and a run allocates almost nothing.
 */
public final class Frame {
    /** The offset of a null. */
    static final int NULL = 0;

    private static final int NOT_FOUND = -1;

    /** Keys of one program that can be remembered. */
    static final int MEMOS = 8;

    private static final int SHRINK_ABOVE_BYTES = 64 << 10;

    ByteSink memory = new ByteSink(1024);
    ByteSink value = new ByteSink(256);
    /** The key of the current step. */
    ByteSink key;

    private final ByteSink[] keys = new ByteSink[MEMOS + 1];
    private int rememberedKeys;
    private @Nullable Plan plan;
    private byte @Nullable [] encodedArguments;
    private int[] arguments = new int[16];
    private int argumentCount;
    private int[] rowKeys = new int[16];
    private int[] rowValues = new int[16];
    private String principal = "";
    private long examinedBytes;

    public Frame() {
        Arrays.setAll(keys, _ -> new ByteSink());
        key = keys[0];
    }

    /** Starts a run. What follows from the plan and arguments alone is kept if they are those of the last run. */
    void begin(Plan toRun, byte[] encoded, String caller) {
        if (toRun != plan || !hasRead(encoded)) {
            plan = null;
            readArguments(encoded);
            plan = toRun;
        }
        principal = caller;
        examinedBytes = 0;
        memory.truncate(1 + encoded.length);
        if (toRun.steps() > rowKeys.length) {
            rowKeys = new int[toRun.steps()];
            rowValues = new int[toRun.steps()];
        }
        Arrays.fill(rowValues, 0, toRun.steps(), NOT_FOUND);
    }

    /** After each use: there are dozens of frames, and one run can leave tens of MiB in its own. */
    void shrinkIfLarge() {
        if (memory.array().length + value.array().length > SHRINK_ABOVE_BYTES) {
            memory = new ByteSink(1024);
            value = new ByteSink(256);
            Arrays.setAll(keys, _ -> new ByteSink());
            key = keys[0];
            encodedArguments = null;
        }
    }

    private void readArguments(byte[] encoded) {
        encodedArguments = encoded;
        rememberedKeys = 0;
        memory.truncate(0);
        memory.writeByte(Values.NULL).writeRaw(encoded);
        argumentCount = 0;
        for (ByteSource in = new ByteSource(encoded); in.hasRemaining(); Values.skip(in)) {
            if (argumentCount == arguments.length) {
                Failure.checkLimit(argumentCount + 1L, Limits.ARGUMENTS, "arguments");
                arguments = Arrays.copyOf(arguments, argumentCount * 2);
            }
            arguments[argumentCount++] = 1 + in.position();
        }
    }

    boolean hasRead(byte[] encoded) {
        return encoded == encodedArguments;
    }

    Plan plan() {
        return Objects.requireNonNull(plan);
    }

    /** Makes the key with this memo the current one. Returns false, and leaves it empty, if it has yet to be built. */
    boolean recallKey(int memo) {
        key = keys[memo + 1];
        boolean built = memo != Key.NO_MEMO && (rememberedKeys & (1 << memo)) != 0;
        if (!built) {
            key.truncate(0);
        }
        return built;
    }

    void rememberKey(int memo) {
        rememberedKeys |= memo == Key.NO_MEMO ? 0 : 1 << memo;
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
        workspace.checkLease(granted, principal);
        return granted.position();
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
