package io.twinlog.bench.load;

import java.util.ArrayList;
import java.util.List;

/** Counts things that went wrong, from any thread, and keeps the first few in words. */
public final class Findings {
    private static final int EXAMPLES = 10;

    private final List<String> examples = new ArrayList<>();
    private long count;

    public void add(String description) {
        add(1, description);
    }

    public synchronized void add(long howMany, String description) {
        count += howMany;
        if (examples.size() < EXAMPLES && !examples.contains(description)) {
            examples.add(description);
        }
    }

    public synchronized void addAll(Findings other) {
        count += other.count();
        other.examples().forEach(example -> add(0, example));
    }

    public synchronized long count() {
        return count;
    }

    public synchronized List<String> examples() {
        return List.copyOf(examples);
    }
}
