package io.twinlog.ports;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;
import org.slf4j.helpers.SubstituteLogger;

/** A logger that says nothing for toy nodes, whose elections and resets would be taken for the real node's. */
public final class NodeLog extends SubstituteLogger {
    private static final ScopedValue<Boolean> MUTED = ScopedValue.newInstance();

    private final Logger real;

    private NodeLog(Logger real) {
        super(real.getName(), null, true);
        this.real = real;
    }

    public static Logger of(Class<?> source) {
        return new NodeLog(LoggerFactory.getLogger(source));
    }

    /** Runs the work with this thread's logging off. */
    public static <T> T muted(Supplier<T> work) {
        return ScopedValue.where(MUTED, true).call(work::get);
    }

    /** Wraps a task for another thread, which then logs only if this thread does. */
    public static Runnable asHere(Runnable task) {
        return MUTED.isBound() ? () -> ScopedValue.where(MUTED, true).run(task) : task;
    }

    @Override
    public Logger delegate() {
        return MUTED.isBound() ? NOPLogger.NOP_LOGGER : real;
    }
}
