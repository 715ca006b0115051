package io.twinlog.client;

import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Step;
import java.util.function.Function;

/** A scan, a count, or a delete by prefix. It finds its rows, or their count, in a {@link Result}. */
public final class RangeStep {
    final int number;
    private final Function<Boolean, Step> stepIfQuiet;
    private boolean quiet;

    RangeStep(int number, Function<Boolean, Step> stepIfQuiet) {
        this.number = number;
        this.stepIfQuiet = stepIfQuiet;
    }

    /** Leaves the step out of the result. */
    public RangeStep quiet() {
        quiet = true;
        return this;
    }

    /** The step found at least one row. */
    public Condition found() {
        return new Condition.Found(number);
    }

    boolean isQuiet() {
        return quiet;
    }

    Step toStep() {
        return stepIfQuiet.apply(quiet);
    }
}
