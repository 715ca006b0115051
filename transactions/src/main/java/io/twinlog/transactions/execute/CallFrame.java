package io.twinlog.transactions.execute;

import io.twinlog.ports.Access;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Redaction;
import io.twinlog.protocol.StoredRow;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import io.twinlog.protocol.Version;
import io.twinlog.storage.memory.KeyedHash;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.transactions.state.MemoryState;
import java.util.Arrays;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One call of a program: its plan, its arguments and its keys. A frame serves many calls in turn. Arguments,
 * found rows and computed values all lie in one sink, in their stored encoding, so that a value is just an offset.
 */
public final class CallFrame implements Operation {
    /** The offset of a null. */
    static final int NULL = 0;

    /** The offset of what two nulls give when they are joined. It is an empty string, and passes for empty bytes too. */
    static final int EMPTY = 1;

    static final int NO_MEMO = -1;

    /** The keys of one program that can be remembered. */
    static final int MEMOS = 16;

    /** What a step or a row among kept results counts as when they are redacted. It may be stored in a few bytes. */
    private static final int KEPT_PART_BYTES = 32;

    final ByteSink memory;

    /** The offset of the literals of the filter that is running. */
    int filterLiteralsAt;

    /** The frame that was loaded last before this one with the same plan. */
    @Nullable
    CallFrame earlierOfPlan;

    private final CallFrames shared;
    private final @Nullable RowKey[] keys = new RowKey[MEMOS];

    // A bit for each memo whose key is built, and for each that was built ahead and serves every run.
    private int builtKeys;
    private int earlyKeys;

    private @Nullable Plan plan;

    /** Why there is no plan. */
    private @Nullable RuntimeException problem;

    private int firstArgument;
    private int argumentCount;
    private int argumentBytes;
    private Access caller = Access.OPEN;
    private long examinedBytes;
    private int terms;
    private long compiledBytes;
    private long allowance;

    /** The argument that this run has found to be an open lease of the caller's, and that lease's number. */
    private int checkedLeaseAt;

    private long checkedLease;

    /** Null except during a run. A look ahead never gets more than its allowance. */
    private @Nullable Workspace runningIn;

    private @Nullable ByteSink results;

    CallFrame(CallFrames shared) {
        this.shared = shared;
        this.memory = shared.memory;
    }

    /** Makes ready to run a call whose arguments have been checked. If its program is at fault, the run says so. */
    public void load(ProgramSource program, Workspace workspace, byte[] array, int offset, int length, Access access) {
        memory.writeRaw(array, offset, length);
        caller = access;
        firstArgument = shared.argumentCount;
        builtKeys = earlyKeys = argumentCount = argumentBytes = 0;
        compiledBytes = 0;
        readArguments();
        try {
            Plan found = program.planFor(workspace, this);
            earlierOfPlan = shared.link(this, found);
            plan = found;
        } catch (RuntimeException e) {
            problem = e;
        }
    }

    /** Takes whatever has been added to the memory as further arguments. */
    void readArguments() {
        argumentBytes += memory.size() - shared.argumentsEnd;
        argumentCount += shared.readArguments();
    }

    int argumentCount() {
        return argumentCount;
    }

    /** Counts the work of compiling a program for this call. */
    void noteCompiled(long programBytes) {
        compiledBytes += 2 * programBytes;
    }

    /** @param dropsKeys whether the array that its keys lie in is too large to keep */
    void unload(boolean dropsKeys) {
        plan = null;
        problem = null;
        if (dropsKeys) {
            Arrays.fill(keys, null);
        }
    }

    /** Null if the program is at fault. */
    @Nullable
    Plan plan() {
        return plan;
    }

    /** Takes over the working memory from the last run or look ahead. */
    void rewind(long newAllowance) {
        forgetRows();
        checkedLeaseAt = NULL;
        memory.truncate(shared.argumentsEnd);
        // The other calls' arguments do not count.
        examinedBytes = argumentBytes - (long) shared.argumentsEnd;
        terms = 0;
        allowance = Math.min(newAllowance, Limits.WORKING_BYTES);
    }

    /** Keeps the keys that have been built, which must follow from the arguments alone, for every run. */
    void keepKeys() {
        earlyKeys = builtKeys;
        shared.earlyKeysEnd = shared.keyBytes.size();
    }

    @Override
    public void run(Workspace workspace, ByteSink result) {
        Plan loaded = plan;
        if (loaded == null) {
            throw Objects.requireNonNull(problem);
        }
        rewind(workspace.allowance() == Long.MAX_VALUE ? Long.MAX_VALUE : argumentBytes + workspace.allowance());
        builtKeys = earlyKeys;
        shared.keyBytes.truncate(shared.earlyKeysEnd);
        runningIn = workspace;
        results = result;
        try {
            if (workspace instanceof LockingWorkspace locking) {
                locking.runSteps(loaded.actions(), this, result);
            } else {
                Action.runAll(loaded.actions(), this, workspace, result);
            }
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

    boolean callerWritesAnyTable() {
        return caller.writesAnyTable();
    }

    /** A stored row's value as this caller may see it. */
    byte[] redact(Table table, byte[] value, Workspace workspace) {
        workspace.spendBytes(value.length);
        return Redaction.apply(table, value, workspace.schema(), caller::mayRead, this::countKeptParts);
    }

    private void countKeptParts(int parts) {
        examine(KEPT_PART_BYTES * parts);
    }

    /** Null unless the key is built. */
    @Nullable
    RowKey recallKey(int memo) {
        return memo != NO_MEMO && (builtKeys & 1 << memo) != 0 ? keys[memo] : null;
    }

    /**
     * The key, kept for every run, if that is built already or is one {@linkplain Keys#appendIfUsual usual} argument. Otherwise null.
     *
     * @param argument the key's {@link CompiledKey#textArgument}
     */
    @Nullable
    RowKey earlyKey(int memo, int argument, int tag, @Nullable KeyedHash hasher) {
        if ((earlyKeys & 1 << memo) != 0) {
            return keys[memo];
        } else if (argument < 0 || argument >= argumentCount) {
            return null;
        }
        byte[] array = memory.array();
        int at = shared.arguments[firstArgument + argument];
        ByteSink built = shared.keyBytes;
        int start = built.size();
        if (array[at] != tag || !Keys.appendIfUsual(array, at, built)) {
            return null;
        }
        int hash = hasher == null ? RowKey.UNHASHED : hasher.tag(built.array(), start, built.size() - start);
        RowKey key = rememberKey(memo, built, start, hash);
        keepKeys();
        return key;
    }

    /** The sink to which to append a key. */
    ByteSink keySink(int memo) {
        return memo == NO_MEMO ? new ByteSink() : shared.keyBytes;
    }

    RowKey rememberKey(int memo, ByteSink built, int start, int hash) {
        if (memo == NO_MEMO && runningIn != null) {
            runningIn.spendBytes(built.size() - (long) start);
        }
        RowKey key = memo == NO_MEMO ? null : keys[memo];
        key = (key != null ? key : new RowKey()).set(built.array(), start, built.size() - start, hash);
        if (memo != NO_MEMO) {
            keys[memo] = key;
            builtKeys |= 1 << memo;
        }
        return key;
    }

    int argument(int index) {
        if (index >= argumentCount) {
            throw missingArgument(index);
        }
        return shared.arguments[firstArgument + index];
    }

    private Failure missingArgument(int index) {
        return ErrorCode.BAD_REQUEST.failure(
                "the program uses argument " + index + " (counting from 0), but " + argumentCount + " were given");
    }

    /** Notes that a step found the row of this key, with its value at this offset. */
    void found(int step, RowKey rowKey, int valueOffset) {
        shared.rowValues[step] = valueOffset;
        shared.foundInRun[step] = shared.run;
        shared.rowKeys[step] = rowKey;
        examine(rowKey.length());
    }

    void forgetRows() {
        shared.run++;
    }

    boolean isFingerprintOf(int argument, ByteSink results) {
        int given = argument(argument);
        int actual = memory.size();
        shared.fingerprint.write(results.array(), results.size(), memory);
        byte[] array = memory.array();
        return Arrays.equals(array, given, Values.end(array, given), array, actual, memory.size());
    }

    /** Notes how many rows a step found, when later steps cannot refer to those. */
    void foundRows(int step, int count) {
        shared.rowValues[step] = count;
        shared.foundInRun[step] = count == 0 ? 0 : shared.run;
    }

    int countOf(int step) {
        return hasFound(step) ? shared.rowValues[step] : 0;
    }

    boolean hasFound(int step) {
        return shared.foundInRun[step] == shared.run;
    }

    /** The offset of a column of the row that a step found. */
    int column(int step, int slot, int keyColumns) {
        if (!hasFound(step)) {
            return NULL;
        }
        if (slot < keyColumns) {
            return keyColumn(shared.rowKeys[step], slot);
        }
        examine(2 * (slot - keyColumns));
        return StoredRow.columnStart(memory.array(), shared.rowValues[step], slot - keyColumns);
    }

    private int keyColumn(RowKey key, int slot) {
        int at = Keys.columnStart(key.array(), key.offset(), slot);
        examine(at - key.offset());
        int offset = memory.size();
        Keys.appendAsValue(key.array(), at, memory);
        return checked(offset);
    }

    /** The offset of the first column outside the key of the row that a step found. The others follow it. */
    int firstColumn(int step) {
        return StoredRow.columnStart(memory.array(), shared.rowValues[step], 0);
    }

    long leaseOfRow(int step) {
        return hasFound(step) ? source(shared.rowValues[step]).readVarLong() : 0;
    }

    /** The number of the lease that the value at this offset names, which must be open and the caller's. Zero for a null. */
    long checkedLease(int offset, Workspace workspace) {
        if (tag(offset) == Values.NULL) {
            return 0;
        } else if (offset == checkedLeaseAt) {
            return checkedLease;
        }
        if (tag(offset) != Values.BYTES) {
            throw ErrorCode.WRONG_TYPE.failure("a lease is expected, not " + Values.typeName(tag(offset)));
        }
        Version granted = leaseAt(offset);
        LeaseRow.checkOwner(workspace.ownerOfOpenLease(granted.epoch(), granted.position()), principal());
        if (offset < shared.argumentsEnd && !workspace.keepsWritesPrivate()) {
            checkedLeaseAt = offset;
            checkedLease = granted.position();
        }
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

    /** A filter is tested for each row. Its terms have a limit of their own, but count as numbers towards the allowance. */
    void countTerm() {
        terms++;
        examine(Long.BYTES);
    }

    /** Counts work that leaves nothing in memory, since a small program can ask for any amount of it. */
    void examine(int bytes) {
        examinedBytes += bytes;
        if (workingBytes() > allowance) {
            exceedAllowance();
        }
    }

    private void exceedAllowance() {
        Failure.checkLimit(
                terms - (keepsRecord() ? KeyedRequests.SPARE_ROWS : 0L),
                Limits.CONDITIONS_TESTED,
                "conditions tested by a request");
        Failure.checkLimit(
                workingBytes() - (long) Long.BYTES * terms - (keepsRecord() ? KeyedRequests.SPARE_BYTES : 0),
                Limits.WORKING_BYTES,
                "bytes of arguments, rows, and values computed or compared");
        if (runningIn == null) {
            throw Suspended.TOO_LARGE;
        }
        runningIn.exceedAllowance();
        allowance = Limits.WORKING_BYTES;
    }

    boolean keepsRecord() {
        return plan != null && plan.keepsRecord();
    }

    private long workingBytes() {
        return memory.size() + examinedBytes;
    }

    private ByteSource source(int offset) {
        return new ByteSource(memory.array(), offset, memory.size() - offset);
    }
}
