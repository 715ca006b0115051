package io.twinlog.bench.claim;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Draws;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Traffic;
import org.jspecify.annotations.Nullable;

/** One lane's claims. Its backlog is a first claim for each device. */
final class ClaimTraffic implements Traffic {
    final ClaimStore store;
    final ClaimValues values;
    final Chains chains;

    private final LoadOptions options;
    private final int lanes;
    private final Draws draws;
    private long lastNumber;
    private int nextUnclaimed;

    ClaimTraffic(LoadOptions options, int lane, ClaimStore store, ClaimValues values, Findings wrong) {
        this.options = options;
        this.store = store;
        this.values = values;
        lanes = options.lanes();
        chains = new Chains(options.devices, lanes, wrong);
        draws = new Draws(options, options.devices, lane, _ -> 0);
        lastNumber = lane;
        nextUnclaimed = lane;
    }

    @Override
    public double arrivalsPerSecond(double rate) {
        return draws.arrivalsPerSecond(rate);
    }

    @Override
    public @Nullable Call arrive() {
        int device = draws.device(_ -> true);
        return device == Draws.NONE ? null : claim(device);
    }

    @Override
    public boolean hasBacklog() {
        return nextUnclaimed < options.devices;
    }

    @Override
    public @Nullable Call backlog() {
        if (!hasBacklog()) {
            return null;
        }
        nextUnclaimed += lanes;
        return claim(nextUnclaimed - lanes);
    }

    private Claim claim(int device) {
        lastNumber += lanes;
        return new Claim(this, draws.random().nextInt(options.brokers), draws.user(), device, lastNumber);
    }
}
