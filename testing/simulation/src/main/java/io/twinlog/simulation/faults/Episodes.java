package io.twinlog.simulation.faults;

import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.List;

/** The faults that are in force, each with the action that ends it. */
final class Episodes {
    private final World world;
    private final Dice dice;
    private final long silence;
    private final List<Runnable> endings = new ArrayList<>();
    private boolean ending;

    /** @param silence the cluster's own timeout, around which durations are the most telling */
    Episodes(World world, Dice dice, long silence) {
        this.world = world;
        this.dice = dice;
        this.silence = silence;
    }

    long anyDuration() {
        return dice.chance(0.3) ? dice.spread(silence / 200, silence) : dice.spread(silence / 2, 10 * silence);
    }

    void endLater(Runnable ending) {
        endAfter(anyDuration(), ending);
    }

    void endAfter(long duration, Runnable ending) {
        endings.add(ending);
        world.after(duration, () -> {
            if (endings.remove(ending)) {
                ending.run();
            }
        });
    }

    /** Whether the faults are over, so that no ending may begin another. */
    boolean ending() {
        return ending;
    }

    void endAll() {
        ending = true;
        while (!endings.isEmpty()) {
            endings.removeFirst().run();
        }
    }
}
