package io.twinlog.core.transactions;

import io.twinlog.core.memory.RowKey;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The working memory of a running program, reused from run to run. Arguments, found rows and computed values all lie
 * in one sink, in their stored encoding, so that a value is just an offset.
 */
public final class Frame {
    /** The offset of a null. */
    static final int NULL = 0;

    static final int NO_MEMO = -1;

    /** The keys of one program that can be remembered, and the same for its new rows. */
    static final int MEMOS = 16;

    private static final int NOT_FOUND = -1;
    private static final int UNREAD = -1;
    private static final int SHRINK_ABOVE_BYTES = 64 << 10;
    private static final byte[] NO_BYTES = {};
    private static final NewRow.@Nullable Built[] NO_ROWS = {};

    ByteSink memory = new ByteSink(256);

    // Where a key and a new row are put together.
    final ByteSink key = new ByteSink();
    ByteSink value = new ByteSink(256);

    private final @Nullable RowKey[] keys = new RowKey[MEMOS];
    private NewRow.@Nullable Built[] rows = NO_ROWS;
    private byte[] encodedArguments = NO_BYTES;
    private int[] arguments = new int[16];
    private int argumentCount;
    private byte[][] rowKeys = new byte[16][];
    private int[] rowValues = new int[16];
    private String principal = "";
    private long examinedBytes;

    void begin(Prebuilt prebuilt, String caller) {
        int steps = prebuilt.plan().steps();
        if (steps > rowValues.length) {
            rowKeys = new byte[steps][];
            rowValues = new int[steps];
        }
        Arrays.fill(rowValues, 0, steps, NOT_FOUND);
        for (int i = 0; i < prebuilt.keys().length; i++) {
            keys[i] = prebuilt.keys()[i];
        }
        rows = prebuilt.rows();
        encodedArguments = prebuilt.arguments();
        argumentCount = UNREAD;
        principal = caller;
        examinedBytes = 0;
        memory.truncate(0);
        memory.writeByte(Values.NULL);
    }

    /** After each use, since one run can leave tens of MiB here. */
    void shrinkIfLarge() {
        if (workingBytes() + value.array().length + encodedArguments.length > SHRINK_ABOVE_BYTES) {
            memory = new ByteSink(256);
            value = new ByteSink(256);
            Arrays.fill(rowKeys, NO_BYTES);
            encodedArguments = NO_BYTES;
        }
    }

    String principal() {
        return principal;
    }

    @Nullable
    RowKey recallKey(int memo) {
        return memo == NO_MEMO ? null : keys[memo];
    }

    RowKey rememberKey(int memo, RowKey built) {
        if (memo != NO_MEMO) {
            keys[memo] = built;
        }
        return built;
    }

    NewRow.@Nullable Built recallRow(int memo) {
        return memo == NO_MEMO ? null : rows[memo];
    }

    int argument(int index) {
        // A run whose keys and rows are all prebuilt never looks at its arguments.
        if (argumentCount == UNREAD) {
            readArguments();
        }
        if (index >= argumentCount) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the program uses argument " + index + " (counting from 0), but " + argumentCount + " were given");
        }
        return arguments[index];
    }

    private void readArguments() {
        int start = memory.size();
        memory.writeRaw(encodedArguments);
        int count = 0;
        for (ByteSource in = new ByteSource(encodedArguments); in.hasRemaining(); Values.skip(in)) {
            if (count == arguments.length) {
                Failure.checkLimit(count + 1L, Limits.ARGUMENTS, "arguments");
                arguments = Arrays.copyOf(arguments, count * 2);
            }
            arguments[count++] = start + in.position();
        }
        argumentCount = count;
    }

    /** Notes that a step found the row of this key, with its value at this offset. */
    void found(int step, RowKey rowKey, int valueOffset) {
        rowValues[step] = valueOffset;
        rowKeys[step] = rowKey.array();
        examinedBytes += rowKey.length();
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
        if (slot < keyColumns) {
            int at = Keys.columnStart(rowKeys[step], slot);
            examine(at);
            int offset = memory.size();
            Keys.appendAsValue(rowKeys[step], at, memory);
            return checked(offset);
        }
        examine(2 * (slot - keyColumns));
        return StoredRow.columnStart(memory.array(), rowValues[step], slot - keyColumns);
    }

    /** The offset of the first column outside the key of the row that a step found. The others follow it. */
    int firstColumn(int step) {
        return StoredRow.columnStart(memory.array(), rowValues[step], 0);
    }

    long leaseOfRow(int step) {
        return hasFound(step) ? source(rowValues[step]).readVarLong() : 0;
    }

    /** The lease that the value at this offset names; null for a null. */
    @Nullable
    Version lease(int offset) {
        if (tag(offset) == Values.NULL) {
            return null;
        }
        if (tag(offset) != Values.BYTES) {
            throw ErrorCode.WRONG_TYPE.failure("a lease is expected, not " + Values.typeName(tag(offset)));
        }
        int start = Values.contentStart(memory.array(), offset);
        return Version.read(new ByteSource(memory.array(), start, Values.end(memory.array(), offset) - start));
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
}
