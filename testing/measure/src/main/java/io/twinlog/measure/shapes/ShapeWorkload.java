package io.twinlog.measure.shapes;

import io.twinlog.bench.load.Clients;
import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Traffic;
import io.twinlog.bench.load.Workload;
import io.twinlog.client.Lease;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.stream.IntStream;

/** One shape against a cluster. It rides out failovers; after a reset its calls fail. Closing it drops its tables. */
final class ShapeWorkload implements Workload {
    private static final Duration LEASE = Duration.ofSeconds(30);

    /** Shapes with large rows have fewer items, so that they fit in a node with the default memory. */
    private static final long MOST_LIVE_BYTES = 400 << 20;

    final ShapeTables tables;
    final ItemRows rows;

    private final LoadOptions options;
    private final Clients clients;
    private final List<Lease> leases = new ArrayList<>();
    private final List<ItemTraffic> lanes;
    private final ShapeAudit audit;
    private final Driver driver;

    private ShapeWorkload(Shape shape, LoadOptions options, Clients clients, Consumer<String> progress) {
        this.options = options;
        this.clients = clients;
        tables = new ShapeTables(shape, options);
        rows = new ItemRows(shape, options.seed);
        tables.create(clients.operator(), rows, progress);
        long epoch = clients.epoch();
        List<Twinlog> callers = IntStream.range(0, options.brokers)
                .mapToObj(client -> clients.broker(client).inEpoch(epoch))
                .toList();
        if (shape.leased) {
            callers.forEach(caller -> leases.add(caller.leases().hold(LEASE, _ -> {})));
        }
        List<Value> leaseValues = IntStream.range(0, options.brokers)
                .mapToObj(client -> shape.leased ? leases.get(client).id().toValue() : Value.NULL)
                .toList();
        ItemPrograms programs = new ItemPrograms(shape, tables, rows);
        Consumer<ItemCall> store =
                call -> programs.send(callers.get(call.broker()), leaseValues.get(call.broker()), call);
        Findings wrong = new Findings();
        lanes = IntStream.range(0, options.lanes())
                .mapToObj(lane -> new ItemTraffic(shape, options, lane, epoch, store, wrong))
                .toList();
        Twinlog operator = clients.operator().inEpoch(epoch);
        SideTraffic side = new SideTraffic(shape, tables, operator, wrong);
        audit = new ShapeAudit(shape, tables, rows, options.devices, lanes, side, operator, wrong);
        List<Traffic> all = new ArrayList<>(lanes);
        all.add(side);
        driver = new Driver(all, options, wrong);
    }

    /** Makes the shape's tables, and puts the items that start out live. */
    static ShapeWorkload load(Supplier<Options> cluster, Shape shape, LoadOptions given, Consumer<String> progress) {
        LoadOptions options = fitted(shape, given);
        Clients clients = new Clients(cluster, options);
        ShapeWorkload workload = null;
        try {
            workload = new ShapeWorkload(shape, options, clients, progress);
            workload.driver.settle(done -> progress.accept("  %,d items".formatted(done)));
            return workload;
        } catch (RuntimeException e) {
            if (workload != null) {
                workload.driver.close();
            }
            clients.close();
            throw e;
        }
    }

    private static LoadOptions fitted(Shape shape, LoadOptions given) {
        LoadOptions options = given.copy();
        int keyCopies = (shape.indexGroups > 0 ? 1 : 0)
                + (shape.uniqueIndex ? 1 : 0)
                + (shape.linked ? 1 : 0)
                + (shape.hasChildren() ? 3 : 0);
        double bytesPerItem =
                shape.liveShare() * (new ItemRows(shape, 0).meanBytes() + keyCopies * (shape.keyBytes + 32));
        double scale = Math.max(1, given.devices / (double) LoadOptions.USUAL_DEVICES);
        options.devices = (int) Math.min(given.devices, scale * MOST_LIVE_BYTES / bytesPerItem);
        options.hotShare = shape.hotShare;
        options.burstHeight = Math.max(given.burstHeight, shape.burstHeight);
        options.oneKey = shape.oneKey;
        options.brokers = shape.clients > 0 ? shape.clients : given.brokers;
        if (shape.coldAccounts) {
            options.users = Math.max(given.users, Math.ceilDiv(given.devices, 4));
            options.userSkew = 0;
        }
        return options;
    }

    Twinlog operator() {
        return clients.operator();
    }

    long liveItems() {
        return IntStream.range(0, options.devices)
                .filter(item -> lanes.get(item % lanes.size()).items.revision(item) != ItemRows.ABSENT)
                .count();
    }

    @Override
    public Driver driver() {
        return driver;
    }

    @Override
    public void verify() {
        driver.settle(_ -> {});
        audit.run();
    }

    @Override
    public Map<String, Number> notes() {
        return Map.of(
                "items",
                options.devices,
                "uncheckedItems",
                lanes.stream().mapToInt(lane -> lane.items.doubtfulCount()).sum());
    }

    @Override
    public void close() {
        driver.close();
        try (clients) {
            tables.drop(clients.operator());
            leases.forEach(Lease::close);
        }
    }
}
