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

    @Override
    public String toString() {
        return name;
    }
}
