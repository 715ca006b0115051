package io.twinlog.measure.shapes;

import io.twinlog.bench.load.Call;
import io.twinlog.bench.load.Draws;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.SerialOrder;
import io.twinlog.bench.load.Traffic;
import io.twinlog.measure.shapes.Shape.DiskRead;
import io.twinlog.measure.shapes.Shape.Operation;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Outcome;
import java.util.Arrays;
import java.util.Collections;
import java.util.SplittableRandom;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One lane's calls on items. Its backlog is a first put for each item that starts out live. */
final class ItemTraffic implements Traffic {
    final Items items;
    final Counts counts;

    private final Shape shape;
    private final LoadOptions options;
    private final long epoch;
    private final Consumer<ItemCall> store;
    private final SerialOrder order;
    private final Draws draws;
    private final SplittableRandom random;
    private final int lanes;
    private final int liveAtStart;

    /** Each operation as many times as its weight. */
    private final Operation[] operations;

    private long lastRevision;
    private int nextUnloaded;

    ItemTraffic(Shape shape, LoadOptions options, int lane, long epoch, Consumer<ItemCall> store, Findings wrong) {
        this.shape = shape;
        this.options = options;
        this.epoch = epoch;
        this.store = store;
        lanes = options.lanes();
        items = new Items(options.devices, lanes, wrong);
        counts = new Counts(shape.counters, wrong);
        order = new SerialOrder(wrong);
        draws = new Draws(options, options.devices, lane, _ -> 0);
        random = draws.random();
        liveAtStart = (int) (options.devices * shape.liveShare());
        operations = Arrays.stream(Operation.values())
                .flatMap(operation -> Collections.nCopies(shape.weight(operation), operation).stream())
                .toArray(Operation[]::new);
        lastRevision = lane;
        nextUnloaded = lane;
    }

    @Override
    public double arrivalsPerSecond(double rate) {
        return draws.arrivalsPerSecond(rate);
    }

    @Override
    public @Nullable Call arrive() {
        int item = draws.device(_ -> true);
        if (item == Draws.NONE) {
            return null;
        }
        ItemCall call = call(operations[random.nextInt(operations.length)], item);
        if (shape.countingShare > 0 && random.nextDouble() < shape.countingShare) {
            call.counter = random.nextInt(shape.counters);
        }
        return call;
    }

    @Override
    public boolean hasBacklog() {
        return nextUnloaded < liveAtStart;
    }

    @Override
    public @Nullable Call backlog() {
        if (!hasBacklog()) {
            return null;
        }
        nextUnloaded += lanes;
        return call(Operation.PUT, nextUnloaded - lanes);
    }

    private ItemCall call(Operation operation, int item) {
        ItemCall call = new ItemCall(this, random.nextInt(options.brokers), operation, item);
        call.account = shape.diskRead == DiskRead.NONE || shape.diskRead == DiskRead.ABSENT ? 0 : draws.user();
        switch (operation) {
            case PUT -> {
                lastRevision += lanes;
                call.revision = lastRevision;
            }
            case FIND -> call.revision = items.revision(item);
            case ADD_CHILD -> call.child = random.nextInt(ItemRows.MOST_CHILDREN);
            case DELETE, GET, SCAN_CHILDREN -> {}
        }
        return call;
    }

    void send(ItemCall call) {
        if (call.counter != ItemCall.NO_COUNTER) {
            call.countFloor = counts.floor(call.counter);
        }
        order.sent(call);
        store.accept(call);
    }

    void answered(ItemCall call) {
        if (call.counter != ItemCall.NO_COUNTER) {
            counts.answered(call.counter, call.countFloor, call.foundCount);
        }
        order.answered(call, epoch);
    }

    void failed(ItemCall call, ErrorCode code) {
        if (code.outcome() != Outcome.NOT_APPLIED) {
            items.doubt(call.key);
            if (call.counter != ItemCall.NO_COUNTER) {
                counts.doubt(call.counter);
            }
        }
        order.failed(call);
    }
}
