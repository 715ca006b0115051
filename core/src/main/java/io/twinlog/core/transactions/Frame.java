package io.twinlog.core.transactions;

import io.twinlog.core.memory.RowKey;
import io.twinlog.core.port.Access;
import io.twinlog.core.state.MemoryState;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Fingerprint;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call of a program: its plan, its arguments and its working memory. A frame serves many calls in turn. Arguments,
 * found rows and computed values all lie in one sink, in their stored encoding, so that a value is just an offset.
 */
public final class Frame implements Operation {
    /** The offset of a null. */
    static final int NULL = 0;

    /** The offset of what two nulls give when they are joined. It is an empty string, and passes for empty bytes too. */
    static final int EMPTY = 1;

    static final int NO_MEMO = -1;

    /** The keys of one program that can be remembered. */
    static final int MEMOS = 16;

    private static final int NOT_FOUND = -1;
    private static final int SHRINK_ABOVE_BYTES = 16 << 10;
    private static final int FIRST_STEPS = 16;
    private static final byte[] NO_BYTES = {};

    ByteSink memory = new ByteSink(256);

    private final @Nullable RowKey[] keys = new RowKey[MEMOS];
    private final @Nullable ByteSink[] keyBytes = new ByteSink[MEMOS];

    private final Fingerprint fingerprint = new Fingerprint();

    /** A bit for each memo whose key is built. */
    private int builtKeys;

    private @Nullable Plan plan;

    /** Why there is no plan. */
    private @Nullable RuntimeException problem;

    private int[] arguments = new int[FIRST_STEPS];
    private int argumentCount;
    private int argumentsEnd;
    private byte[][] rowKeys = new byte[FIRST_STEPS][];
    private int[] rowValues = new int[FIRST_STEPS];
    private Access caller = Access.OPEN;
    private long examinedBytes;
    private long compiledBytes;
    private long allowance;

    /** Null except during a run. A look ahead never gets more than its allowance. */
    private @Nullable Workspace runningIn;

    private @Nullable ByteSink results;

    /** Makes ready to run a call whose arguments have been checked. If its program is at fault, the run says so. */
    public void load(ProgramSource program, Workspace workspace, byte[] array, int offset, int length, Access access) {
        memory.truncate(0);
        memory.writeByte(Values.NULL).writeByte(Values.STRING).writeVarLong(0);
        argumentsEnd = memory.size();
        memory.writeRaw(array, offset, length);
        caller = access;
        builtKeys = 0;
        compiledBytes = 0;
        argumentCount = 0;
        plan = null;
        problem = null;
        try {
            readArguments();
            Plan found = program.planFor(workspace, this);
            if (found.steps() > rowValues.length) {
                rowKeys = new byte[found.steps()][];
                rowValues = new int[found.steps()];
            }
            plan = found;
        } catch (RuntimeException e) {
            problem = e;
        }
    }

    /** Takes whatever has been added to the memory as further arguments. */
    void readArguments() {
        byte[] array = memory.array();
        for (; argumentsEnd < memory.size(); argumentsEnd = Values.end(array, argumentsEnd)) {
            if (argumentCount == arguments.length) {
                arguments = Arrays.copyOf(arguments, 2 * argumentCount);
            }
            arguments[argumentCount++] = argumentsEnd;
        }
    }

    int argumentCount() {
        return argumentCount;
    }

    /** Counts the work of compiling a program for this call. */
    void noteCompiled(long programBytes) {
        compiledBytes += 2 * programBytes;
    }

    /** Runs after each call, since one run can leave tens of MiB here. */
    public void unload() {
        plan = null;
        problem = null;
        if (memory.array().length > SHRINK_ABOVE_BYTES || rowValues.length > SHRINK_ABOVE_BYTES / 64) {
            memory = new ByteSink(256);
            arguments = new int[FIRST_STEPS];
            rowKeys = new byte[FIRST_STEPS][];
            rowValues = new int[FIRST_STEPS];
        }
    }

    /** About what its plan takes of the heap. */
    public long planBytes() {
        return plan == null ? 0 : plan.heapBytes();
    }

    /** Null if the program is at fault. */
    @Nullable
    Plan plan() {
        return plan;
    }

    /** Forgets all that a run, or a look ahead, has found. The keys that follow from the arguments alone stay. */
    void rewind(Plan loaded, long newAllowance) {
        forgetRows(loaded.steps());
        builtKeys &= loaded.earlyKeys();
        memory.truncate(argumentsEnd);
        examinedBytes = 0;
        allowance = Math.min(newAllowance, Limits.WORKING_BYTES);
    }

    @Override
    public void run(Workspace workspace, ByteSink result) {
        Plan loaded = plan;
        if (loaded == null) {
            throw Objects.requireNonNull(problem);
        }
        rewind(loaded, workspace.allowance() == Long.MAX_VALUE ? Long.MAX_VALUE : argumentsEnd + workspace.allowance());
        runningIn = workspace;
        results = result;
        try {
            Action.runAll(loaded.actions(), this, workspace, result);
        } finally {
            runningIn = null;
            results = null;
            workspace.spendBytes(compiledBytes + loaded.heapBytes() / 4 + workingBytes());
        }
    }

    /** The state exists only during a run. */
    MemoryState state() {
        return Objects.requireNonNull(runningIn).state;
    }

    /** The state exists only during a run. */
    ByteSink results() {
        return Objects.requireNonNull(results);
    }

    String principal() {
        return caller.principal();
    }

    /** A stored row's value as this caller may see it. */
    byte[] redact(Table table, byte[] value, Workspace workspace) {
        workspace.spendBytes(value.length);
        return Redaction.apply(table, value, workspace.schema(), caller::mayRead);
    }

    /** Null unless the key is built. */
    @Nullable
    RowKey recallKey(int memo) {
        return memo != NO_MEMO && (builtKeys & 1 << memo) != 0 ? keys[memo] : null;
    }

    /** An empty sink in which to build a key. */
    ByteSink keySink(int memo) {
        ByteSink sink = memo == NO_MEMO ? null : keyBytes[memo];
        if (sink == null || sink.array().length > SHRINK_ABOVE_BYTES / MEMOS) {
            sink = new ByteSink();
            if (memo != NO_MEMO) {
                keyBytes[memo] = sink;
            }
        }
        sink.truncate(0);
        return sink;
    }

    RowKey rememberKey(int memo, ByteSink built, int hash) {
        RowKey key = memo == NO_MEMO ? null : keys[memo];
        key = (key != null ? key : new RowKey(NO_BYTES)).set(built.array(), 0, built.size(), hash);
        if (memo != NO_MEMO) {
            keys[memo] = key;
            builtKeys |= 1 << memo;
        }
        return key;
    }

    int argument(int index) {
        if (index >= argumentCount) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "the program uses argument " + index + " (counting from 0), but " + argumentCount + " were given");
        }
        return arguments[index];
    }

    /** Notes that a step found the row of this key, with its value at this offset. */
    void found(int step, RowKey rowKey, int valueOffset) {
        rowValues[step] = valueOffset;
        rowKeys[step] = rowKey.array();
        examine(rowKey.length());
    }

    void forgetRows(int steps) {
        Arrays.fill(rowValues, 0, steps, NOT_FOUND);
    }

    boolean isFingerprintOf(int argument, ByteSink results) {
        int given = argument(argument);
        int actual = memory.size();
        fingerprint.write(results.array(), results.size(), memory);
        byte[] array = memory.array();
        return Arrays.equals(array, given, Values.end(array, given), array, actual, memory.size());
    }

    /** Notes that a step found rows, when later steps cannot refer to those. */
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

    /** The number of the lease that the value at this offset names, which must be open and the caller's. Zero for a null. */
    long checkedLease(int offset, Workspace workspace) {
        if (tag(offset) == Values.NULL) {
            return 0;
        }
        if (tag(offset) != Values.BYTES) {
            throw ErrorCode.WRONG_TYPE.failure("a lease is expected, not " + Values.typeName(tag(offset)));
        }
        Version granted = leaseAt(offset);
        Lease.checkOwner(workspace.ownerOfOpenLease(granted.epoch(), granted.position()), principal());
        return granted.position();
    }

    /** These are the only bytes of a caller's that a run has to parse. */
    private Version leaseAt(int offset) {
        int start = Values.contentStart(memory.array(), offset);
        try {
            return Version.read(new ByteSource(memory.array(), start, Values.end(memory.array(), offset) - start));
        } catch (MalformedException e) {
            throw ErrorCode.BAD_REQUEST.failure("the id of a lease is malformed: " + e.getMessage());
        }
    }

    int tag(int offset) {
        return memory.array()[offset];
    }

    Value decode(int offset) {
        return Values.read(source(offset));
    }

    /** Puts a computed number in memory and returns its offset. */
    int addNumber(int tag, long bits) {
        int offset = memory.size();
        memory.writeByte(tag).writeLong(bits);
        return checked(offset);
    }

    int addEmptyBytes() {
        int offset = memory.size();
        memory.writeByte(Values.BYTES).writeVarLong(0);
        return checked(offset);
    }

    int checked(int offset) {
        examine(0);
        return offset;
    }

    /** Counts work that leaves nothing in memory, since a small program can ask for any amount of it. */
    void examine(int bytes) {
        examinedBytes += bytes;
        if (workingBytes() > allowance) {
            Failure.checkLimit(
                    workingBytes(), Limits.WORKING_BYTES, "bytes of arguments, rows, and values computed or compared");
            if (runningIn == null) {
                throw Suspended.TOO_LARGE;
            }
            runningIn.exceedAllowance();
            allowance = Limits.WORKING_BYTES;
        }
    }

    private long workingBytes() {
        return memory.size() + examinedBytes;
    }

    private ByteSource source(int offset) {
        return new ByteSource(memory.array(), offset, memory.size() - offset);
    }
}
