package io.twinlog.zones;

import io.twinlog.zones.Stalls.Direction;
import java.util.concurrent.atomic.AtomicLongArray;
import java.util.concurrent.atomic.AtomicReferenceArray;
import java.util.concurrent.atomic.LongAdder;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;

/**
 * The links among some zones, which are numbered from 0. They carry streams, as TCP does, so trouble makes bytes late and
 * loses none. Links inside a zone have only a delay. Any thread may use it.
 */
public final class Zones {
    private static final int PACKET_BYTES = 1448;

    private record Spell(Stalls stalls, long since) {}

    private record Loss(double share, long resendAfter) {}

    private final int count;
    private final AtomicLongArray delays;
    private final AtomicReferenceArray<@Nullable Spell> spells;
    private final LongAdder bytesBetween = new LongAdder();
    private volatile Loss loss = new Loss(0, 0);

    public Zones(int count, long roundTripBetween, long roundTripInside) {
        this.count = count;
        this.delays = new AtomicLongArray(count * count);
        this.spells = new AtomicReferenceArray<>(count);
        for (int one = 0; one < count; one++) {
            for (int other = one; other < count; other++) {
                setRoundTrip(one, other, one == other ? roundTripInside : roundTripBetween);
            }
        }
    }

    public int count() {
        return count;
    }

    public void setRoundTrip(int one, int other, long roundTrip) {
        if (roundTrip < 0) {
            throw new IllegalArgumentException("a round trip cannot be negative");
        }
        delays.set(link(one, other), roundTrip / 2);
        delays.set(link(other, one), roundTrip / 2);
    }

    /** This share of the packets between zones is lost, and sent again that much later. */
    public void setLoss(double share, long resendAfter) {
        if (!(share >= 0 && share < 1) || resendAfter < 0) {
            throw new IllegalArgumentException(
                    "the share of lost packets must be from 0 to below 1, and no time negative");
        }
        loss = new Loss(share, resendAfter);
    }

    /** From now on, the links between this zone and the others stall on and off. */
    public void falter(int zone, Stalls stalls, long now) {
        spells.set(zone, new Spell(stalls, now));
    }

    /** No more stalls hold what is sent from now on. */
    public void recover(int zone) {
        spells.set(zone, null);
    }

    /** All that has been sent from one zone to another, without the packets' headers and without repeats. */
    public long bytesBetween() {
        return bytesBetween.sum();
    }

    /**
     * Takes bytes that are sent now, and returns when the last of them arrives. The caller keeps each stream in order.
     *
     * @param stream any number that stands for one direction of one connection
     */
    public long carry(int from, int to, long stream, long bytes, long now, RandomGenerator random) {
        long delay = delays.get(link(from, to));
        if (from == to) {
            return now + delay;
        }
        bytesBetween.add(bytes);
        long left = now + stall(from, Direction.IN, stream, now);
        return left + stall(to, Direction.OUT, stream, left) + resending(bytes, random) + delay;
    }

    private long stall(int zone, Direction spared, long stream, long now) {
        Spell spell = spells.get(zone);
        return spell == null || spell.stalls.direction() == spared || now - spell.since < 0
                ? 0
                : spell.stalls.waitAt(now - spell.since, stream);
    }

    private long resending(long bytes, RandomGenerator random) {
        Loss present = loss;
        if (present.share == 0) {
            return 0;
        }
        double allArrive = StrictMath.pow(1 - present.share, (double) Math.ceilDiv(bytes, PACKET_BYTES));
        return random.nextDouble() < allArrive ? 0 : present.resendAfter;
    }

    private int link(int from, int to) {
        if (Math.min(from, to) < 0 || Math.max(from, to) >= count) {
            throw new IllegalArgumentException("there are only " + count + " zones");
        }
        return from * count + to;
    }
}
