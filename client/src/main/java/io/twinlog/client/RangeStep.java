package io.twinlog.client;

import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Step;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** A scan, a count, or a delete by prefix. It finds its rows, or their count, in a {@link Result}. */
public final class RangeStep {
    final int number;
    /** Null unless it continues an earlier page. */
    final Scan.@Nullable Origin origin;

    private final Object builder;
    private final Function<Boolean, Step> stepIfQuiet;
    private boolean quiet;
    private @Nullable Step built;

    RangeStep(Object builder, int number, Function<Boolean, Step> stepIfQuiet, Scan.@Nullable Origin origin) {
        this.builder = builder;
        this.origin = origin;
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
        return new Condition.Found(number, builder);
    }

    /** How many rows it found, for a later step's condition or value. */
    public Expression count() {
        return new Expression.CountOf(new Condition.Found(number, builder));
    }

    boolean isQuiet() {
        return quiet;
    }

    Step toStep() {
        Step step = stepIfQuiet.apply(quiet);
        built = step;
        return step;
    }

    /** Null until it is part of a program. */
    @Nullable
    Step built() {
        return built;
    }
}
