package io.twinlog.client.internal;

import io.twinlog.client.port.Driver;

/** A timer that can be brought forward. Asking for a time later than the one set costs one comparison. */
public final class Alarm {
    private final Driver driver;
    private final Timing timing;
    private final Runnable task;
    private long ringsAt = Timing.NEVER;
    private long dueAt;

    public Alarm(Driver driver, Timing timing, Runnable task) {
        this.driver = driver;
        this.timing = timing;
        this.task = task;
    }

    /** When it should have rung, the last time that it did. */
    long dueAt() {
        return dueAt;
    }

    public void ringBy(long time) {
        if (time < ringsAt) {
            driver.schedule(Math.max(0, time - timing.now()), () -> {
                if (ringsAt == time) {
                    ringsAt = Timing.NEVER;
                    dueAt = time;
                    task.run();
                }
            });
            ringsAt = time;
        }
    }
}
