package io.twinlog.measure.shapes;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bench.load.Driver;
import io.twinlog.bench.load.Findings;
import io.twinlog.bench.load.LoadOptions;
import io.twinlog.bench.load.Shuffler;
import io.twinlog.measure.shapes.Shape.Operation;
import io.twinlog.protocol.ErrorCode;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;

/** The checks of a shape's answers, against a store of plain arrays that runs and answers calls in any order. */
class ItemTrafficTest {
    enum Flaw {
        NONE,
        LOSES_A_PUT,
        KEEPS_DELETED_CHILDREN,
        LEAVES_A_CHILD_OUT_OF_A_SCAN,
        MISSES_A_ROW_IN_AN_INDEX,
        LOSES_AN_ADDITION,
        GIVES_A_COUNT_TWICE,
        GOES_BACK_IN_VERSION,
        APPLIES_WHAT_IT_REFUSED
    }

    private static final int ITEMS = 200;

    private final long[] revisions = new long[ITEMS];
    private final long[] children = new long[ITEMS];
    private long count;
    private long position;
    private long calls;

    @Test
    void acceptsASoundStore() {
        assertThat(run(Flaw.NONE).examples()).isEmpty();
    }

    @ParameterizedTest
    @EnumSource(value = Flaw.class, mode = EnumSource.Mode.EXCLUDE, names = "NONE")
    void catchesAStoreThat(Flaw flaw) {
        assertThat(run(flaw).count()).isPositive();
    }

    @Test
    void aSeedAlwaysDrawsTheSameShapeAndOthersDrawOthers() {
        assertThat(Shape.draw(1)).hasToString(Shape.draw(1).toString());
        assertThat(IntStream.range(0, 50).mapToObj(seed -> Shape.draw(seed).toString()))
                .doesNotHaveDuplicates();
    }

    private Findings run(Flaw flaw) {
        LoadOptions options = new LoadOptions();
        options.devices = ITEMS;
        options.threads = 2;
        Shape shape = new Shape();
        List.of(Operation.values()).forEach(operation -> shape.weights.put(operation, 1));
        shape.countingShare = 0.5;
        Findings wrong = new Findings();
        try (Shuffler network = new Shuffler()) {
            List<ItemTraffic> lanes = IntStream.range(0, options.lanes())
                    .mapToObj(lane -> new ItemTraffic(
                            shape,
                            options,
                            lane,
                            1,
                            call -> network.later(() -> network.later(run(call, flaw))),
                            wrong))
                    .toList();
            try (Driver driver = new Driver(lanes, options, wrong)) {
                driver.run(40_000, Duration.ofMillis(250), _ -> {});
                driver.settle(_ -> {});
            }
            synchronized (this) {
                Counts.audit(lanes.stream().map(lane -> lane.counts).toList(), 0, count, wrong);
            }
        }
        return wrong;
    }

    /** Returns the sending of the answer. */
    private synchronized Runnable run(ItemCall call, Flaw flaw) {
        Flaw shown = ++calls % 23 == 0 ? flaw : Flaw.NONE;
        boolean refuses = calls % 50 == 0;
        boolean wrote = (!refuses || flaw == Flaw.APPLIES_WHAT_IT_REFUSED) && apply(call, shown);
        position += wrote ? 1 : 0;
        long version = shown == Flaw.GOES_BACK_IN_VERSION ? 1 : position;
        call.ranAt(1, version, wrote);
        return refuses ? () -> call.fail(ErrorCode.OVERLOADED.failure("busy")) : call::succeed;
    }

    private boolean apply(ItemCall call, Flaw shown) {
        int item = call.key;
        long revision = revisions[item];
        long bits = children[item];
        call.found = revision;
        switch (call.operation) {
            case PUT -> revisions[item] = shown == Flaw.LOSES_A_PUT ? revision : call.revision;
            case DELETE -> {
                call.foundChildren = Long.bitCount(bits);
                revisions[item] = 0;
                children[item] = shown == Flaw.KEEPS_DELETED_CHILDREN ? bits : 0;
            }
            case GET -> {}
            case FIND ->
                call.found = revision == call.revision && shown != Flaw.MISSES_A_ROW_IN_AN_INDEX ? revision : 0;
            case ADD_CHILD -> {
                call.foundChildren = bits & 1L << call.child;
                children[item] |= 1L << call.child;
            }
            case SCAN_CHILDREN ->
                call.foundChildren = shown == Flaw.LEAVES_A_CHILD_OUT_OF_A_SCAN ? bits & (bits - 1) : bits;
        }
        if (call.counter != ItemCall.NO_COUNTER) {
            call.foundCount = shown == Flaw.GIVES_A_COUNT_TWICE ? count - 1 : count;
            count += shown == Flaw.LOSES_AN_ADDITION ? 0 : 1;
        }
        return call.counter != ItemCall.NO_COUNTER
                || call.operation == Operation.PUT
                || call.operation == Operation.ADD_CHILD
                || revisions[item] != revision
                || children[item] != bits;
    }
}
