package io.twinlog.bench.claim;

import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.Workload;
import java.util.Arrays;
import java.util.BitSet;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.stream.IntStream;

/** The claim benchmark, against any store. */
public final class Claims implements Workload {
    public static final int CLIENT_ID_BYTES = 24;

    private final LoadOptions options;
    private final ClaimStore store;
    private final Names names;
    private final Findings wrong = new Findings();
    private final List<ClaimTraffic> lanes;
    private final Driver driver;

    private Claims(LoadOptions options, ClaimStore store) {
        this.options = options;
        this.store = store;
        ClaimValues values = ClaimValues.of(options);
        names = values.names();
        store.loadUsers(options.users, user -> names.filler(user, options.userBytes));
        lanes = IntStream.range(0, options.lanes())
                .mapToObj(lane -> new ClaimTraffic(options, lane, store, values, wrong))
                .toList();
        driver = new Driver(lanes, options, wrong);
    }

    /** Loads the users, and claims every client ID once. Closing the result closes the store. */
    public static Claims load(LoadOptions options, ClaimStore store, Consumer<String> progress) {
        options.validate();
        progress.accept(
                "Loading %,d users and %,d devices (seed %d)".formatted(options.users, options.devices, options.seed));
        Claims claims = new Claims(options, store);
        claims.driver.settle(done -> progress.accept("  %,d devices".formatted(done)));
        return claims;
    }

    @Override
    public Driver driver() {
        return driver;
    }

    @Override
    public void verify() {
        driver.settle(_ -> {});
        lanes.forEach(lane -> lane.chains.finish());
        long[] found = new long[options.devices];
        long epoch = store.scanClients((clientId, record) -> {
            int device = device(clientId);
            if (device >= 0) {
                long number = names.connectionIn(record, device);
                boolean whole = Arrays.equals(record, lane(device).values.record(device, number));
                found[device] = whole && found[device] == Chains.NOBODY ? number : -1;
            }
        });
        BitSet connected = new BitSet();
        store.scanConnections(epoch, (connectionId, clientId) -> {
            int device = device(clientId);
            if (device >= 0 && Arrays.equals(connectionId, names.connectionId(device, device))) {
                connected.set(device);
            } else {
                wrong.add("a connection that is not its own names client ID " + clientId);
            }
        });
        for (int device = 0; device < options.devices; device++) {
            Chains chains = lane(device).chains;
            long owner = chains.owner(device, epoch);
            if (!chains.isDoubtful(device)
                    && (found[device] != owner || connected.get(device) == (owner == Chains.NOBODY))) {
                wrong.add("device %d ends with claim %d and %s connection, but the answers imply claim %d"
                        .formatted(device, found[device], connected.get(device) ? "a" : "no", owner));
            }
        }
    }

    private ClaimTraffic lane(int device) {
        return lanes.get(device % lanes.size());
    }

    private int device(String clientId) {
        int device = names.deviceOf(clientId);
        if (device >= 0 && device < options.devices && clientId.equals(names.clientId(device, 0))) {
            return device;
        }
        wrong.add("the store holds client ID " + clientId + ", which was never claimed");
        return -1;
    }

    @Override
    public Map<String, Number> notes() {
        return Map.of(
                "uncheckedDevices",
                IntStream.range(0, options.devices)
                        .filter(device -> lane(device).chains.isDoubtful(device))
                        .count());
    }

    @Override
    public void close() {
        driver.close();
        store.close();
    }
}
