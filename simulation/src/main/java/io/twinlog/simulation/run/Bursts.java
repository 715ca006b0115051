package io.twinlog.simulation.run;

import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Scheduler;

/**
 * Gathers the clients' work into short bursts, and aims the faults at them. Timeouts need long runs and races need
 * crowds; a crowd for the whole run would make each seed dear.
 */
final class Bursts implements Scheduler {
    private final World world;
    private long period;
    private long length;

    Bursts(World world, long period, long length) {
        this.world = world;
        this.period = period;
        this.length = length;
    }

    @Override
    public long nanoTime() {
        return world.now();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        long due = world.now() + delayNanos;
        boolean held = delayNanos > 0 && due % period >= length;
        world.at(held ? due - due % period + period + delayNanos % length : due, task);
    }

    /** An instant in a burst, within about this long from now. */
    long anyInstantWithin(long duration, Dice dice) {
        long instant = world.now() + dice.nextLong(duration);
        return instant - instant % period + period + dice.nextLong(length);
    }

    /** With the tiny logs of some seeds, no copy could keep up with the full load. So the load thins out as time goes on. */
    void thinOutEvery(long interval) {
        world.after(interval, () -> {
            if (length < period && period < interval) {
                period *= 2;
                thinOutEvery(interval);
            }
        });
    }

    /** From now on nothing is held back. */
    void end() {
        length = period;
    }
}
