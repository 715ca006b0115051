package io.twinlog.simulation.mqtt;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.simulation.world.Dice;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;

/** One broker's name and store of sessions, which outlast its processes. */
final class Site {
    final String name;
    final Map<String, StoredSession> sessions = new TreeMap<>();

    private final Fleet fleet;
    private final Dice dice;
    private BrokerProcess process;
    private long stalledUntil;

    Site(Fleet fleet, Dice dice, String name) {
        this.fleet = fleet;
        this.dice = dice;
        this.name = name;
    }

    void start() {
        process = new BrokerProcess(fleet, this, dice);
    }

    BrokerProcess process() {
        return process;
    }

    /** A write takes effect at once, and this is the wait for its answer. */
    CompletableFuture<?> flush(BrokerProcess writer) {
        CompletableFuture<Boolean> flushed = new CompletableFuture<>();
        fleet.world.after(dice.spread(1, 20 * MILLISECOND), () -> writer.execute(() -> flushed.complete(true)));
        return flushed;
    }

    /** Its store takes no message meanwhile, though its broker runs and keeps its lease. */
    void stall(long duration) {
        stalledUntil = Math.max(stalledUntil, fleet.world.now() + duration);
    }

    CompletableFuture<?> whenUnstalled(BrokerProcess writer) {
        CompletableFuture<Boolean> ready = new CompletableFuture<>();
        if (stalledUntil <= fleet.world.now()) {
            ready.complete(true);
        } else {
            fleet.world.after(stalledUntil - fleet.world.now(), () -> writer.execute(() -> ready.complete(true)));
        }
        return ready;
    }

    @Override
    public String toString() {
        return name;
    }
}
