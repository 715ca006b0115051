package io.twinlog.zones;

import java.util.SplittableRandom;

/**
 * Stalls that come and go, one in each period. What is sent during a stall waits for its end.
 *
 * @param seed 0 for stalls of exactly that length, each at the start of its period. With another seed, each is half to
 *     one and a half times as long, though no longer than the period, and lies anywhere in it
 * @param apart whether each direction of each connection has stalls of its own, as on a link that loses packets. Their
 *     lengths are then exponential, and the length is their mean
 */
public record Stalls(long length, long period, Direction direction, long seed, boolean apart) {
    /** A stall of one stream is cut short after this many periods. */
    private static final int MOST_PERIODS = 4;

    /** Which bytes wait, as the zone that falters sees them. */
    public enum Direction {
        IN,
        OUT,
        BOTH
    }

    public Stalls {
        if (length <= 0 || length >= period) {
            throw new IllegalArgumentException("a stall must be longer than 0, and shorter than its period");
        }
    }

    public Stalls(long length, long period, Direction direction, long seed) {
        this(length, period, direction, seed, false);
    }

    public static Stalls regular(long length, long period, Direction direction) {
        return new Stalls(length, period, direction, 0);
    }

    /** How long bytes wait that are sent this long after the first period began. */
    long waitAt(long elapsed, long stream) {
        if (!apart) {
            return waitAt(elapsed);
        }
        long own = new SplittableRandom(new SplittableRandom(seed).nextLong() + stream).nextLong();
        long wait = 0;
        for (long number = Math.max(0, elapsed / period - MOST_PERIODS); number <= elapsed / period; number++) {
            SplittableRandom random = new SplittableRandom(own + number);
            long start = number * period + random.nextLong(period);
            long drawn = (long) (-length * StrictMath.log(1 - random.nextDouble()));
            if (start <= elapsed) {
                wait = Math.max(wait, start + Math.min(drawn, MOST_PERIODS * period) - elapsed);
            }
        }
        return wait;
    }

    /** The same for stalls that all streams share. */
    long waitAt(long elapsed) {
        long start = 0;
        long end = length;
        if (seed != 0) {
            SplittableRandom random = new SplittableRandom(new SplittableRandom(seed).nextLong() + elapsed / period);
            long drawn = Math.min(period, length / 2 + random.nextLong(length + 1));
            start = random.nextLong(period - drawn + 1);
            end = start + drawn;
        }
        long phase = elapsed % period;
        return phase >= start && phase < end ? end - phase : 0;
    }
}
