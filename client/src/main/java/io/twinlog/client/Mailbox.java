package io.twinlog.client;

import io.twinlog.client.port.Driver;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicBoolean;

/** Runs one listener's events in order, off the event thread, so that it may block and holds up no other listener. */
final class Mailbox implements Executor {
    private final Driver driver;
    private final Queue<Runnable> events = new ConcurrentLinkedQueue<>();
    private final AtomicBoolean draining = new AtomicBoolean();
    private final Runnable drain = this::drain;

    Mailbox(Driver driver) {
        this.driver = driver;
    }

    /** If this throws, the event is not taken. One that no thread can be made for runs before the next. */
    @Override
    public void execute(Runnable event) {
        events.add(event);
        if (draining.compareAndSet(false, true)) {
            try {
                driver.offload(drain);
            } catch (OutOfMemoryError full) {
                draining.set(false);
                Calls.report(driver, full);
            }
        }
    }

    private void drain() {
        do {
            for (Runnable event = events.poll(); event != null; event = events.poll()) {
                try {
                    event.run();
                } catch (Throwable e) {
                    Calls.report(driver, e);
                }
            }
            draining.set(false);
        } while (!events.isEmpty() && draining.compareAndSet(false, true));
    }
}
