package io.twinlog.simulation.world;

import io.twinlog.ports.Coverage;
import java.io.PrintStream;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.helpers.MessageFormatter;

/**
 * What one run logs, and the marks that it has reached. Tests go by the marks, so that log lines can be reworded. A replay
 * prints the lines, stamped with the simulated time and the process that wrote them.
 */
public final class Trace {
    private static final ThreadLocal<@Nullable Trace> CURRENT = new ThreadLocal<>();

    static {
        // The provider is not registered as a service, so that it never takes over the log of a real node.
        System.setProperty("slf4j.provider", TraceProvider.class.getName());
        System.setProperty("slf4j.internal.verbosity", "WARN");
        Coverage.observe(mark -> Optional.ofNullable(current()).ifPresent(trace -> trace.mark(mark)));
    }

    private final Set<String> patterns = new HashSet<>();
    private final Map<Enum<?>, Integer> marks = new HashMap<>();
    private final Map<Enum<?>, Runnable> actions = new HashMap<>();
    private final @Nullable PrintStream out;
    private BiConsumer<String, String> listener = (_, _) -> {};
    private long time;
    private String speaker = "world";

    private Trace(@Nullable PrintStream out) {
        this.out = out;
        attachToThread();
    }

    public static Trace silent() {
        return new Trace(null);
    }

    public static Trace printingTo(PrintStream out) {
        return new Trace(out);
    }

    static @Nullable Trace current() {
        return CURRENT.get();
    }

    void attachToThread() {
        CURRENT.set(this);
    }

    void stamp(long newTime, String newSpeaker) {
        time = newTime;
        speaker = newSpeaker;
    }

    /** The listener gets the name of the process and the pattern of each line. It must not log. */
    public void listen(BiConsumer<String, String> newListener) {
        listener = newListener;
    }

    public boolean printing() {
        return out != null;
    }

    /** The pattern has a {@code {}} for each argument. */
    public void note(String pattern, @Nullable Object... arguments) {
        patterns.add(pattern);
        listener.accept(speaker, pattern);
        detail(pattern, arguments);
    }

    /** A line that only a replay has, and so must have no effect on the run. */
    public void detail(String pattern, @Nullable Object... arguments) {
        if (out != null) {
            out.printf(
                    "%11s %-6s %s%n",
                    Time.format(time), speaker, MessageFormatter.basicArrayFormat(pattern, arguments));
        }
    }

    /** Takes a node's {@link Coverage} mark, or one of the simulator's own. */
    public void mark(Enum<?> mark) {
        marks.merge(mark, 1, Integer::sum);
        actions.getOrDefault(mark, () -> {}).run();
    }

    /** The action runs within the node, at the very place of the mark. */
    public void onMark(Coverage mark, Runnable action) {
        actions.put(mark, action);
    }

    public int count(Coverage mark) {
        return marks.getOrDefault(mark, 0);
    }

    public Set<Enum<?>> marks() {
        return marks.keySet();
    }

    /** For people to read. */
    public Set<String> patterns() {
        return patterns;
    }
}
