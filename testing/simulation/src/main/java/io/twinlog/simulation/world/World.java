package io.twinlog.simulation.world;

import java.util.Arrays;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.function.BooleanSupplier;

/** The queue of events that is all of time, and the dice that make every choice. */
public final class World {
    /** More events than this at one instant mean that something spins. */
    private static final int EVENTS_PER_INSTANT = 1_000_000;

    private record Event(long time, long order, Runnable action) implements Comparable<Event> {
        @Override
        public int compareTo(Event other) {
            return time != other.time ? Long.compare(time, other.time) : Long.compare(order, other.order);
        }
    }

    private final PriorityQueue<Event> events = new PriorityQueue<>();
    private final Map<String, Dice> families = new HashMap<>();
    private final long seed;
    private final Dice dice;
    private final Trace trace;
    private long now;
    private long scheduled;
    private int eventsAtThisInstant;
    private long fingerprint;

    public World(long seed, Trace trace) {
        this.seed = seed;
        this.dice = new Dice(seed);
        this.trace = trace;
    }

    public long now() {
        return now;
    }

    /** The dice of the test or the run that drives this world. No simulated component throws them. */
    public Dice dice() {
        return dice;
    }

    /**
     * New dice for one component. They depend only on the seed, the name and how many had that name before, so an added
     * read or message changes no choice of another component.
     */
    public Dice diceFor(String component) {
        return families.computeIfAbsent(component, name -> Dice.named(seed, name))
                .fork();
    }

    public Trace trace() {
        return trace;
    }

    public void at(long time, Runnable action) {
        events.add(new Event(Math.max(time, now), scheduled++, action));
    }

    public void after(long delay, Runnable action) {
        at(now + delay, action);
    }

    public void runFor(long duration) {
        runUntil(() -> false, duration);
    }

    /** Returns whether the condition came true within the limit. It is tested after every event. */
    public boolean runUntil(BooleanSupplier condition, long limit) {
        long end = now + limit;
        trace.attachToThread();
        while (!condition.getAsBoolean()) {
            Event next = events.peek();
            if (next == null || next.time > end) {
                now = end;
                trace.stamp(now, "world");
                return false;
            }
            run(events.remove());
        }
        return true;
    }

    private void run(Event event) {
        eventsAtThisInstant = event.time == now ? eventsAtThisInstant + 1 : 0;
        if (eventsAtThisInstant > EVENTS_PER_INSTANT) {
            throw new IllegalStateException("time stands still at " + Time.format(now));
        }
        now = event.time;
        fingerprint = fingerprint * 31 + now;
        trace.stamp(now, "world");
        event.action.run();
    }

    /** Adds bytes that crossed a network to the fingerprint. */
    void witness(byte[] bytes) {
        fingerprint = fingerprint * 31 + Arrays.hashCode(bytes);
    }

    /** A hash of every event's time and every byte sent. Two runs of one seed have the same. */
    public long fingerprint() {
        return fingerprint;
    }
}
