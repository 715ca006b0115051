package io.twinlog.client.internal;

import io.twinlog.client.port.Driver;

/**
 * Notices that the machine was suspended. Its steady clock then stands still, and the wall clock gains on it. Setting the
 * wall clock forward looks the same, so this may only be a ground for doubt. Any thread may use it.
 */
final class Suspensions {
    /** The wall clock must gain at least this much on the steady one to count as a suspension. Smaller gains add up. */
    private static final long LEAST_NANOS = 10 * Timing.MS;

    private static final long NANOS_PER_MICRO = 1000;

    /** @param lead how far the wall clock is ahead of the steady one */
    private record Known(long lead, long totalNanos, long lastNoticedAt) {}

    private final Driver driver;
    private volatile Known known;

    Suspensions(Driver driver) {
        this.driver = driver;
        long now = driver.nanoTime();
        known = new Known(driver.wallMicros() * NANOS_PER_MICRO - now, 0, now);
    }

    long totalNanos() {
        return look().totalNanos();
    }

    /** The time is on the driver's steady clock. */
    long lastNoticedAt() {
        return look().lastNoticedAt();
    }

    private Known look() {
        Known last = known;
        long gain = driver.wallMicros() * NANOS_PER_MICRO - driver.nanoTime() - last.lead();
        return Math.abs(gain) < LEAST_NANOS ? last : lookClosely();
    }

    /** The thread may be held up between two readings, so the steady clock is read on both sides of the wall clock. */
    private synchronized Known lookClosely() {
        long before = driver.nanoTime();
        long wall = driver.wallMicros() * NANOS_PER_MICRO;
        long after = driver.nanoTime();
        long leastGain = wall - after - known.lead();
        if (leastGain >= LEAST_NANOS) {
            known = new Known(wall - after, known.totalNanos() + leastGain, after);
        } else if (wall - before - known.lead() <= -LEAST_NANOS) {
            known = new Known(wall - before, known.totalNanos(), known.lastNoticedAt());
        }
        return known;
    }
}
