package io.twinlog.simulation.world;

import io.twinlog.ports.Clock;
import io.twinlog.ports.Uptime;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** One process, from its start to its death: a loop that takes whatever has arrived, polls, and sleeps. */
public final class Task implements Clock {
    private static final long NEVER = Long.MAX_VALUE;
    private static final long LONGEST_SLEEP = 3600 * Time.SECOND;

    private final World world;
    private final Dice dice;
    private final Host host;
    private final long clockOrigin;
    private final long lostAtStart;
    private final ArrayDeque<Runnable> arrived = new ArrayDeque<>();
    private final List<Runnable> onDeath = new ArrayList<>();
    private LongSupplier poll = () -> LONGEST_SLEEP;
    private long longestWakeUp = 50 * Time.MICROSECOND;
    private long busyUntil;
    private long spentNanos;
    private long passedAt;
    private long passes;
    private long nanosPerArrival;
    private long nextPass = NEVER;
    private long nextAlarm = NEVER;
    private long alarmWanted = NEVER;
    private boolean alive = true;
    private boolean paused;
    private LongSupplier freezes = () -> 0;
    private long frozenNanos;

    @Nullable
    PeerPort peerPort;

    @Nullable
    Consumer<Socket> acceptor;

    Task(World world, Host host) {
        this.world = world;
        this.host = host;
        this.dice = world.diceFor(host + " scheduler");
        this.lostAtStart = host.lostNanos();
        this.clockOrigin = dice.spread(1, 1_000_000 * Time.SECOND);
    }

    /** Starts the loop. The poll ends each pass, and returns how long the loop may sleep. */
    public void loop(LongSupplier newPoll) {
        poll = newPoll;
        wake();
    }

    /** Makes the process listen for {@link Socket}s. */
    public void accept(Consumer<Socket> newAcceptor) {
        acceptor = newAcceptor;
    }

    /** Hands work to the loop, unless the process is dead. */
    public void deliver(Runnable work) {
        if (alive) {
            arrived.add(work);
            wake();
        }
    }

    /** A busy machine wakes the loop late, so that more arrives in each pass. */
    public void setLongestWakeUp(long nanos) {
        longestWakeUp = nanos;
    }

    /** Each message or task then keeps the process busy for this long. */
    public void setNanosPerArrival(long nanos) {
        nanosPerArrival = nanos;
    }

    /** This pass has cost so much, and the next must wait for it. */
    public void spend(long nanos) {
        busyUntil = freeAt() + nanos;
        spentNanos += nanos;
        if (peerPort != null) {
            peerPort.pulseIfComputing();
        }
    }

    /** Whether the present pass will still be costing time after this long. */
    boolean isBusyFor(long nanos) {
        return alive && busyUntil > world.now() + nanos;
    }

    long nanosSinceLastPass() {
        return world.now() - passedAt;
    }

    @Override
    public long workNanos() {
        return spentNanos;
    }

    /** How often its loop has woken. */
    public long passes() {
        return passes;
    }

    private long freeAt() {
        return Math.max(busyUntil, world.now());
    }

    public void pause() {
        paused = true;
    }

    /**
     * Freezes the process in the middle of a pass, as far as it can tell: each reading of its clock first jumps by the
     * nanoseconds that this gives.
     */
    public void freezeAtClockReadings(LongSupplier nanos) {
        freezes = nanos;
    }

    public void resume() {
        if (alive && paused) {
            paused = false;
            if (dice.nextBoolean()) {
                // The loop may see that time has passed before it sees what arrived meanwhile.
                pass(0);
            }
            wake();
        }
    }

    public void kill() {
        if (alive) {
            alive = false;
            arrived.clear();
            poll = () -> LONGEST_SLEEP;
            onDeath.forEach(Runnable::run);
            onDeath.clear();
        }
    }

    public void onDeath(Runnable action) {
        onDeath.add(action);
    }

    public boolean alive() {
        return alive;
    }

    public boolean paused() {
        return paused;
    }

    public Host host() {
        return host;
    }

    /** How far its clocks have drifted behind the world's time since it started. */
    public long lostNanos() {
        return host.lostNanos() - lostAtStart;
    }

    private void wake() {
        if (nextPass == NEVER && !paused) {
            nextPass = freeAt() + dice.between(Time.MICROSECOND, longestWakeUp);
            world.at(nextPass, () -> {
                nextPass = NEVER;
                pass(arrived.size());
            });
        }
    }

    private void pass(int arrivals) {
        if (!alive || paused) {
            return;
        }
        if (world.now() < busyUntil) {
            wake();
            return;
        }
        passes++;
        passedAt = world.now();
        spend(arrivals * nanosPerArrival);
        world.trace().stamp(world.now(), host.name());
        for (int i = 0; i < arrivals && alive; i++) {
            arrived.remove().run();
        }
        long sleep = host.timeToCount(Math.clamp(poll.getAsLong(), 0, LONGEST_SLEEP));
        alarmWanted = world.now() + sleep + dice.between(Time.MICROSECOND, longestWakeUp);
        setAlarm();
    }

    /** An alarm that is already set and rings no later will do, which keeps the queue of events short. */
    private void setAlarm() {
        if (alarmWanted < nextAlarm && alive) {
            long time = alarmWanted;
            nextAlarm = time;
            world.at(time, () -> ring(time));
        }
    }

    private void ring(long time) {
        if (time == nextAlarm) {
            nextAlarm = NEVER;
            if (alarmWanted <= time) {
                pass(arrived.size());
            } else {
                setAlarm();
            }
        }
    }

    @Override
    public long nowNanos() {
        frozenNanos += freezes.getAsLong();
        return clockOrigin + host.steadyNanos() + frozenNanos;
    }

    @Override
    public long wallMillis() {
        return host.wallMillis();
    }

    @Override
    public Uptime uptime() {
        return host.uptime();
    }
}
