package io.twinlog.simulation.world;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.SplittableRandom;
import java.util.random.RandomGenerator;

/** Seeded random choices. */
public final class Dice implements RandomGenerator {
    private final SplittableRandom random;

    public Dice(long seed) {
        random = new SplittableRandom(seed);
    }

    static Dice named(long seed, String name) {
        return new Dice(
                name.chars().asLongStream().reduce(seed, (mixed, letter) -> new Dice(mixed).nextLong() + letter));
    }

    @Override
    public long nextLong() {
        return random.nextLong();
    }

    /** Dice of their own for one part of a run, so that how often it throws them does not disturb the other parts. */
    public Dice fork() {
        return new Dice(nextLong());
    }

    public boolean chance(double probability) {
        return probability > 0 && nextDouble() < probability;
    }

    /** Both ends are included. */
    public long between(long low, long high) {
        return nextLong(low, high + 1);
    }

    /** Between two positive bounds, with each order of magnitude as likely as the next. */
    public long spread(long low, long high) {
        return (long) (low * StrictMath.pow((double) high / low, nextDouble()));
    }

    public <T> T pick(List<T> choices) {
        return choices.get(nextInt(choices.size()));
    }

    public int pick(int... choices) {
        return choices[nextInt(choices.length)];
    }

    /** Up to {@code count} of the choices, in a random order. */
    public <T> List<T> some(List<T> choices, int count) {
        List<T> shuffled = new ArrayList<>(choices);
        Collections.shuffle(shuffled, this);
        return shuffled.subList(0, Math.min(count, shuffled.size()));
    }
}
