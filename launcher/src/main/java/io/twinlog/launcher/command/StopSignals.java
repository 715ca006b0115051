package io.twinlog.launcher.command;

import java.lang.invoke.MethodHandleProxies;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.MethodType;
import java.time.Duration;
import java.util.List;

/** Hears the signals that end a process. A shutdown hook would hear only the first. */
final class StopSignals {
    /** A wrapper such as {@code timeout} sends one signal to its child, and the same to its whole group. */
    private static final long ECHO_NANOS = Duration.ofMillis(100).toNanos();

    private final Runnable first;
    private final Runnable later;
    private boolean heard;
    private long firstAt;

    private StopSignals(Runnable first, Runnable later) {
        this.first = first;
        this.later = later;
    }

    /** Each action runs on a thread of its own. Reflection only avoids a warning of the compiler that cannot be suppressed. */
    static void handle(Runnable first, Runnable later) throws ReflectiveOperationException {
        Runnable onSignal = new StopSignals(first, later)::onSignal;
        Class<?> signal = Class.forName("sun.misc.Signal");
        Class<?> handler = Class.forName("sun.misc.SignalHandler");
        var run = MethodHandles.publicLookup()
                .findVirtual(Runnable.class, "run", MethodType.methodType(void.class))
                .bindTo(onSignal);
        Object proxy = MethodHandleProxies.asInterfaceInstance(handler, MethodHandles.dropArguments(run, 0, signal));
        for (String name : List.of("TERM", "INT", "HUP")) {
            signal.getMethod("handle", signal, handler)
                    .invoke(null, signal.getConstructor(String.class).newInstance(name), proxy);
        }
    }

    private void onSignal() {
        nextAction().run();
    }

    private synchronized Runnable nextAction() {
        if (heard) {
            return System.nanoTime() - firstAt > ECHO_NANOS ? later : () -> {};
        }
        heard = true;
        firstAt = System.nanoTime();
        return first;
    }
}
