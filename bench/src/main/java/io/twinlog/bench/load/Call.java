package io.twinlog.bench.load;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.Objects;
import org.jspecify.annotations.Nullable;

/** One transaction, through all its attempts. Only {@link #succeed} and {@link #fail} run off its lane's thread. */
public abstract class Call {
    @Nullable
    Lane lane;

    /** False for work outside the schedule, such as loading. */
    boolean timed;

    long scheduledNanos;
    long finishedNanos;
    long retryNanos;
    int refusals;

    @Nullable
    Failure failure;

    /** Whose client will send it, if that is known beforehand. */
    public int broker() {
        return 0;
    }

    /** Starts an attempt, which ends in {@link #succeed} or {@link #fail}. False means that it cannot start yet. */
    protected abstract boolean send();

    /** Judges the answer of the attempt that succeeded. */
    protected abstract void check();

    /** Notes that an attempt failed, and returns whether to make another. */
    protected abstract boolean attemptFailed(ErrorCode code);

    /** Notes that no attempt succeeded, and that none will follow. */
    protected void abandoned() {}

    public final void succeed() {
        finish(null);
    }

    public final void fail(Failure why) {
        finish(why);
    }

    /** The answer could not be read, which is a wrong answer and leaves the outcome unknown. */
    public final void garbled(Exception why) {
        Objects.requireNonNull(lane).wrongAnswers.add("the answer to " + this + " cannot be read: " + why);
        finish(ErrorCode.UNKNOWN_OUTCOME.failure(why.toString()));
    }

    private void finish(@Nullable Failure why) {
        failure = why;
        finishedNanos = System.nanoTime();
        Objects.requireNonNull(lane).finished(this);
    }
}
