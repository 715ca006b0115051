package io.twinlog.simulation.faults;

import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import io.twinlog.workload.Scheduler;
import java.util.ArrayList;
import java.util.List;

/**
 * Gathers the clients' work into short bursts: at regular times, and around each fault. Timeouts need long runs and
 * races need crowds; a crowd for the whole run would make each seed dear.
 */
public final class Bursts implements Scheduler {
    private final World world;
    private final Dice dice;
    private final long length;
    private final List<Runnable> held = new ArrayList<>();
    private long period;
    private long openUntil;

    public Bursts(World world, long period, long length) {
        this.world = world;
        this.dice = world.diceFor("bursts");
        this.period = period;
        this.length = length;
        repeat();
    }

    @Override
    public long nanoTime() {
        return world.now();
    }

    @Override
    public void schedule(long delayNanos, Runnable task) {
        world.after(delayNanos, () -> {
            if (delayNanos == 0 || world.now() < openUntil) {
                task.run();
            } else {
                held.add(task);
            }
        });
    }

    long length() {
        return length;
    }

    /** Starts a burst now, or makes the present one longer. */
    void stir() {
        openUntil = Math.max(openUntil, world.now() + length);
        held.forEach(task -> world.after(dice.nextLong(length / 2), task));
        held.clear();
    }

    /** With the tiny logs of some seeds, no copy could keep up with the full load. So it thins out as time goes on. */
    public void thinOutEvery(long interval) {
        world.after(interval, () -> {
            if (period < interval) {
                period *= 2;
                thinOutEvery(interval);
            }
        });
    }

    /** From now on nothing is held back. */
    public void end() {
        openUntil = Long.MAX_VALUE;
        stir();
    }

    private void repeat() {
        stir();
        world.after(period, this::repeat);
    }
}
