package io.twinlog.bench.load;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Random;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;

/** Runs tasks a moment later and in any order, as many brokers' connections would deliver them. */
public final class Shuffler implements AutoCloseable {
    private final ScheduledExecutorService thread = Executors.newSingleThreadScheduledExecutor();
    private final Random random = new Random(1);
    private List<Runnable> waiting = new ArrayList<>();

    public Shuffler() {
        var _ = thread.scheduleWithFixedDelay(() -> take().forEach(Runnable::run), 0, 1, TimeUnit.MILLISECONDS);
    }

    public synchronized void later(Runnable task) {
        waiting.add(task);
    }

    private synchronized List<Runnable> take() {
        List<Runnable> tasks = waiting;
        waiting = new ArrayList<>();
        Collections.shuffle(tasks, random);
        return tasks;
    }

    @Override
    public void close() {
        thread.shutdownNow();
    }
}
