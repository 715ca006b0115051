package io.twinlog.bench.load;

import io.twinlog.client.Arguments;
import io.twinlog.client.Callback;
import io.twinlog.client.Result;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/**
 * One transaction, through all its attempts. Only the methods that end an attempt run off its lane's thread. As a
 * client's callback it only hands the result over, which leaves the client's thread free for other calls.
 */
public abstract class Call implements Callback {
    private static final ThreadLocal<Arguments> ARGUMENTS = ThreadLocal.withInitial(Arguments::new);

    @Nullable
    Lane lane;

    /** False for work outside the schedule, such as loading. */
    boolean timed;

    byte tray;
    long scheduledNanos;
    long finishedNanos;
    long retryNanos;
    int refusals;

    @Nullable
    Failure failure;

    private @Nullable Result result;

    /** This thread's own, emptied. They are good until it asks again. */
    public static Arguments reusedArguments() {
        return ARGUMENTS.get().clear();
    }

    public final boolean isTimed() {
        return timed;
    }

    /** Whose client will send it, if that is known beforehand. */
    public int broker() {
        return 0;
    }

    /** Starts an attempt, which ends in {@link #succeed} or {@link #fail}. False means that it cannot start yet. */
    protected abstract boolean send();

    /** Starts an attempt of this very call, on the event thread of the errand's client. */
    public static <C extends Call> void ship(C call, Errand<C, ?> errand) {
        Lane lane = Objects.requireNonNull(((Call) call).lane);
        lane.ship(call, errand);
    }

    /** Reads the result that this call got as a callback, before {@link #check}. Throws if it cannot be right. */
    protected void read(Result given) {}

    /**
     * Returns anything from the memory that {@link #send} and {@link #check} will need. The lane asks many calls in a row, so that their
     * cache misses overlap.
     */
    protected long prefetch() {
        return 0;
    }

    /** Judges the answer of the attempt that succeeded. */
    protected abstract void check();

    /** Notes that an attempt failed, and returns whether to make another. */
    protected abstract boolean attemptFailed(ErrorCode code);

    /** Notes that no attempt succeeded, and that none will follow. */
    protected void abandoned() {}

    @Override
    public final void onAnswer(@Nullable Result given, @Nullable TwinlogException error) {
        result = given;
        finish(error == null ? null : Clients.failure(error));
    }

    final long prefetchResult() {
        return result == null ? 0 : result.epoch();
    }

    /** Returns why the attempt failed, or null. */
    final @Nullable Failure outcome() {
        Result given = result;
        if (given != null) {
            result = null;
            try {
                read(given);
            } catch (RuntimeException e) {
                failure = unreadable(e);
            }
        }
        return failure;
    }

    public final void succeed() {
        finish(null);
    }

    public final void fail(Failure why) {
        finish(why);
    }

    /** The answer could not be read, which is a wrong answer and leaves the outcome unknown. */
    public final void garbled(Exception why) {
        finish(unreadable(why));
    }

    private Failure unreadable(Exception why) {
        Objects.requireNonNull(lane).wrongAnswers.add("the answer to " + this + " cannot be read: " + why);
        return ErrorCode.UNKNOWN_OUTCOME.failure(why.toString());
    }

    private void finish(@Nullable Failure why) {
        failure = why;
        finishedNanos = System.nanoTime();
        Objects.requireNonNull(lane).finished(this);
    }
}
