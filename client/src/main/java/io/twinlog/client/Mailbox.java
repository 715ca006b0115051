package io.twinlog.client;

import io.twinlog.client.port.Driver;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;

/** Runs one listener's events in order, off the event thread, so that it may block and holds up no other listener. */
final class Mailbox implements Executor {
    private final Driver driver;
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    private final AtomicInteger unfinished = new AtomicInteger();

    Mailbox(Driver driver) {
        this.driver = driver;
    }

    @Override
    public void execute(Runnable event) {
        events.add(event);
        if (unfinished.getAndIncrement() == 0) {
            driver.offload(this::drain);
        }
    }

    private void drain() {
        do {
            try {
                events.remove().run();
            } catch (Throwable e) {
                Calls.report(e);
            }
        } while (unfinished.decrementAndGet() > 0);
    }
}
