package io.twinlog.core.port;

import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.slf4j.helpers.NOPLogger;
import org.slf4j.helpers.SubstituteLogger;

/** A logger that says nothing for toy nodes, whose elections and resets would be taken for the real node's. */
public final class NodeLog extends SubstituteLogger {
    private static final ThreadLocal<Boolean> MUTED = new InheritableThreadLocal<>();

    private final Logger real;

    private NodeLog(Logger real) {
        super(real.getName(), null, true);
        this.real = real;
    }

    public static Logger of(Class<?> source) {
        return new NodeLog(LoggerFactory.getLogger(source));
    }

    /** Runs the work with logging off, on this thread and on those that the work starts. */
    public static <T> T muted(Supplier<T> work) {
        MUTED.set(true);
        try {
            return work.get();
        } finally {
            MUTED.remove();
        }
    }

    @Override
    public Logger delegate() {
        return MUTED.get() != null ? NOPLogger.NOP_LOGGER : real;
    }
}
