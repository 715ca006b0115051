package io.twinlog.measure.shapes;

import io.twinlog.measure.shapes.Shape.DiskRead;
import io.twinlog.measure.shapes.Shape.Operation;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Each differs from its base in one thing, so the ratio of their rates is what that thing costs. */
@SuppressWarnings("ImmutableEnumChecker") // The functions hold no state.
enum NamedShape {
    PLAIN(null, _ -> {}),
    ORDERED(PLAIN, shape -> shape.ordered = true),
    INDEX(PLAIN, shape -> shape.indexGroups = 1000),
    UNIQUE_INDEX(PLAIN, shape -> shape.uniqueIndex = true),
    LONG_KEYS(PLAIN, shape -> shape.keyBytes = 120),
    SIMILAR_KEYS(LONG_KEYS, shape -> shape.sharedKeyBytes = shape.keyBytes - ItemRows.SHORTEST_KEY),
    ORDERED_SIMILAR_KEYS(SIMILAR_KEYS, shape -> shape.ordered = true),
    VARIED_ROWS(PLAIN, shape -> {
        shape.leastFillerBytes = 0;
        shape.mostFillerBytes = 1500;
    }),
    LINKED(PLAIN, shape -> shape.linked = true),
    CHILDREN(PLAIN, shape -> {
        shape.weights.put(Operation.ADD_CHILD, 50);
        shape.weights.put(Operation.SCAN_CHILDREN, 25);
    }),
    ORDERED_CHILDREN(CHILDREN, shape -> shape.orderedChildren = true),
    PRESENT_READ(PLAIN, shape -> shape.diskRead = DiskRead.PRESENT),
    ABSENT_READ(PLAIN, shape -> shape.diskRead = DiskRead.ABSENT),
    DEPENDENT_READ(PLAIN, shape -> shape.diskRead = DiskRead.DEPENDENT),
    DISK_SCAN(PLAIN, shape -> shape.diskRead = DiskRead.SCAN),
    COLD_READ(PRESENT_READ, shape -> shape.coldAccounts = true),
    COLD_SCAN(null, shape -> {
        shape.diskRead = DiskRead.PRESENT;
        shape.coldAccounts = true;
        shape.someScan = true;
    }),
    SKEWED(PLAIN, shape -> shape.hotShare = 0.9),
    ONE_KEY(PLAIN, shape -> shape.oneKey = true),
    COUNTER(PLAIN, shape -> shape.countingShare = 0.5),
    COUNTER_MIXED(COUNTER, shape -> shape.mixedRate = 100),
    ALL_COUNT(PLAIN, shape -> shape.countingShare = 1),
    ALL_COUNT_MIXED(ALL_COUNT, shape -> shape.mixedRate = 100),
    FOUR_READS(PRESENT_READ, shape -> shape.accountsRead = 4),
    FOUR_READS_COUNTER(FOUR_READS, shape -> shape.countingShare = 0.5),
    BURSTS(FOUR_READS_COUNTER, shape -> shape.burstHeight = 3),
    LEASED(PLAIN, shape -> shape.leased = true),
    LEASE_ENDS(LEASED, shape -> shape.leaseEndRate = 1),
    THOUSAND_CLIENTS(PLAIN, shape -> shape.clients = 1000);

    final @Nullable NamedShape base;
    private final Consumer<Shape> change;

    NamedShape(@Nullable NamedShape base, Consumer<Shape> change) {
        this.base = base;
        this.change = change;
    }

    Shape shape() {
        Shape shape = base == null ? new Shape() : base.shape();
        change.accept(shape);
        return shape;
    }

    @Override
    public String toString() {
        return Shape.words(this);
    }
}
