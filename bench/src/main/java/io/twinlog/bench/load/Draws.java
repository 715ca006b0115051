package io.twinlog.bench.load;

import java.util.SplittableRandom;
import java.util.function.IntPredicate;
import java.util.function.IntToLongFunction;
import org.apache.commons.rng.sampling.distribution.DiscreteSampler;
import org.apache.commons.rng.sampling.distribution.RejectionInversionZipfSampler;

/**
 * One lane's choices of device and user. A lane owns the devices whose number leaves its remainder. Every lane draws the
 * whole of the hot traffic and drops what is not its own, so the hottest device is as hot with any number of lanes.
 */
public final class Draws {
    public static final int NONE = -1;
    private static final int TRIES = 16;
    private static final int DRAWN_AHEAD = 64;

    private final SplittableRandom random;
    private final int lane;
    private final int lanes;
    private final int ownDevices;
    private final double hotShare;
    private final double arrivalShare;
    private final DiscreteSampler hotRanks;
    private final DiscreteSampler userRanks;
    private final IntToLongFunction prefetch;
    private final int[] ahead = new int[DRAWN_AHEAD];
    private int aheadLeft;

    @SuppressWarnings("unused") // Storing what was prefetched keeps the compiler from dropping the loads.
    private long prefetched;

    /** @param prefetch returns anything from the memory that the caller will read about a device when it is drawn */
    public Draws(LoadOptions options, int devices, int lane, IntToLongFunction prefetch) {
        this.prefetch = prefetch;
        this.lane = lane;
        lanes = options.lanes();
        random = new SplittableRandom(Names.mix(options.seed + lane));
        ownDevices = Math.ceilDiv(devices - lane, lanes);
        hotShare = options.oneKey ? 1 : options.hotShare;
        arrivalShare = options.oneKey && lane > 0 ? 0 : hotShare + (1 - hotShare) / lanes;
        hotRanks = zipf(random, options.oneKey ? 1 : devices, options.hotSkew);
        userRanks = zipf(random, options.users, options.userSkew);
    }

    /** Ranks from 1 to {@code count}. */
    public static DiscreteSampler zipf(SplittableRandom random, int count, double exponent) {
        return RejectionInversionZipfSampler.of(random::nextLong, count, exponent);
    }

    public SplittableRandom random() {
        return random;
    }

    public double arrivalsPerSecond(double rate) {
        return arrivalShare == 0 ? 0 : rate * arrivalShare;
    }

    /** A device of this lane, a preferred one if a few tries find one, or {@link #NONE} for another lane's arrival. */
    public int device(IntPredicate preferred) {
        boolean hot = random.nextDouble() * arrivalShare < hotShare;
        int device = draw(hot);
        if (device % lanes != lane) {
            return NONE;
        }
        for (int i = 0; i < TRIES && !preferred.test(device); i++) {
            int other = draw(hot);
            device = other % lanes == lane ? other : device;
        }
        return device;
    }

    private int draw(boolean hot) {
        return hot ? hotRanks.sample() - 1 : uniform();
    }

    /** Draws many at a time, so that their cache misses overlap. */
    private int uniform() {
        if (aheadLeft == 0) {
            for (; aheadLeft < DRAWN_AHEAD; aheadLeft++) {
                ahead[aheadLeft] = random.nextInt(ownDevices) * lanes + lane;
            }
            long touched = 0;
            for (int device : ahead) {
                touched += prefetch.applyAsLong(device);
            }
            prefetched = touched;
        }
        return ahead[--aheadLeft];
    }

    public int user() {
        return userRanks.sample() - 1;
    }
}
