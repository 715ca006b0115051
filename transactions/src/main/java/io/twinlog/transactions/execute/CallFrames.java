package io.twinlog.transactions.execute;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Fingerprint;
import io.twinlog.protocol.Values;
import io.twinlog.storage.memory.RowKey;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;

/**
 * The frames of the calls that one worker loads together, and the memory that they share. Their arguments and keys lie
 * side by side, and each run reuses the space after them, so a whole batch fits in the processor's first cache.
 */
public final class CallFrames {
    private static final int KEPT_BYTES = 128 << 10;
    private static final int KEPT_STEPS = 256;
    private static final int KEPT_ARGUMENTS = 2048;

    /** The arguments of every loaded call, and then what the present run has found or computed. */
    final ByteSink memory = new ByteSink();

    final ByteSink keyBytes = new ByteSink();
    final Fingerprint fingerprint = new Fingerprint();

    /** The offsets of the arguments. */
    int[] arguments = new int[KEPT_ARGUMENTS];

    int argumentCount;
    int argumentsEnd;

    /** Where the keys that were built ahead end. */
    int earlyKeysEnd;

    // What each step of the present run has found.
    RowKey[] rowKeys = new RowKey[KEPT_STEPS];
    int[] rowValues = new int[KEPT_STEPS];

    /** A step has found something only if this holds the present {@link #run}, so a new run clears nothing. */
    long[] foundInRun = new long[KEPT_STEPS];

    long run = 1;

    private final CallFrame[] frames;

    /** The different plans of the loaded calls, each as the last frame that has it. */
    private final CallFrame[] lastOfPlans;

    private int planCount;
    private long planBytes;
    private int size;

    public CallFrames(int capacity) {
        frames = new CallFrame[capacity];
        lastOfPlans = new CallFrame[capacity];
        Arrays.setAll(frames, _ -> new CallFrame(this));
        clear();
    }

    public int size() {
        return size;
    }

    public CallFrame get(int index) {
        return frames[index];
    }

    /** All calls are added and loaded before the first runs. */
    public CallFrame add() {
        return frames[size++];
    }

    /** Takes whatever has been added to the memory as further arguments, and returns how many they are. */
    int readArguments() {
        byte[] array = memory.array();
        int count = argumentCount;
        for (int at = argumentsEnd, end = memory.size(); at < end; at = Values.end(array, at)) {
            if (count == arguments.length) {
                arguments = Arrays.copyOf(arguments, 2 * count);
            }
            arguments[count++] = at;
        }
        int added = count - argumentCount;
        argumentCount = count;
        argumentsEnd = memory.size();
        return added;
    }

    /** Notes a frame's plan, and returns the frame that had it last, if any. */
    @SuppressWarnings("ReferenceEquality") // A plan is large, and an equal one takes its own room.
    @Nullable
    CallFrame link(CallFrame frame, Plan plan) {
        for (int i = 0; i < planCount; i++) {
            CallFrame earlier = lastOfPlans[i];
            if (earlier.plan() == plan) {
                lastOfPlans[i] = frame;
                return earlier;
            }
        }
        lastOfPlans[planCount++] = frame;
        planBytes += plan.heapBytes();
        if (plan.steps() > rowValues.length) {
            resizeSteps(plan.steps());
        }
        return null;
    }

    private void resizeSteps(int steps) {
        rowKeys = new RowKey[steps];
        rowValues = new int[steps];
        foundInRun = new long[steps];
    }

    int planCount() {
        return planCount;
    }

    /** The others with its plan follow by {@link CallFrame#earlierOfPlan}. */
    CallFrame lastOfPlan(int number) {
        return lastOfPlans[number];
    }

    /** About what the plans of the loaded calls take of the heap. */
    public long planBytes() {
        return planBytes;
    }

    /** Unloads every call, and lets go of the tens of MiB that one run can leave here. */
    public void clear() {
        boolean dropsKeys = keyBytes.array().length > KEPT_BYTES;
        for (int i = dropsKeys ? frames.length : size; i > 0; i--) {
            frames[i - 1].unload(dropsKeys);
        }
        if (rowValues.length > KEPT_STEPS || arguments.length > KEPT_ARGUMENTS || dropsKeys) {
            arguments = new int[KEPT_ARGUMENTS];
            resizeSteps(KEPT_STEPS);
        }
        keyBytes.clear(KEPT_BYTES);
        memory.clear(KEPT_BYTES);
        memory.writeByte(Values.NULL).writeByte(Values.STRING).writeVarLong(0);
        argumentsEnd = memory.size();
        planBytes = planCount = size = argumentCount = earlyKeysEnd = 0;
    }
}
