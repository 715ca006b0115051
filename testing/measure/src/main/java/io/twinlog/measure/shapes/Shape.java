package io.twinlog.measure.shapes;

import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.stream.Collectors;

/**
 * A schema and its traffic. A new one is the plain shape: a hashed memory table of items, with rows of about 130 bytes,
 * which are put or deleted at random.
 */
final class Shape {
    /** What a call does to its item. */
    enum Operation {
        PUT,
        /** Deletes the item's children too. */
        DELETE,
        GET,
        /** Looks for the item by its unique index. */
        FIND,
        ADD_CHILD,
        SCAN_CHILDREN
    }

    /** What every call reads from disk tables first. */
    enum DiskRead {
        NONE,
        /** An account, which exists. */
        PRESENT,
        /** A key that is never there. */
        ABSENT,
        /** An account, and then the plan that it names. */
        DEPENDENT,
        /** The three grants of an account, by prefix. */
        SCAN
    }

    static final int PLAIN_KEY_BYTES = 24;

    final Map<Operation, Integer> weights = new EnumMap<>(Map.of(Operation.PUT, 50, Operation.DELETE, 50));
    boolean ordered;
    int keyBytes = PLAIN_KEY_BYTES;

    /** How many of a key's first bytes are the same in every key. */
    int sharedKeyBytes;

    int leastFillerBytes = 64;
    int mostFillerBytes = 64;

    /** The number of distinct values in an index that is not unique, or zero for no such index. */
    int indexGroups;

    boolean uniqueIndex;

    /** Whether a second table has a row for each item, under a key that only the item's row tells. */
    boolean linked;

    boolean orderedChildren;
    boolean leased;

    DiskRead diskRead = DiskRead.NONE;

    /** How many accounts a {@link DiskRead#PRESENT} read takes. */
    int accountsRead = 1;

    /** Whether there are too many accounts, and too large, for the nodes' caches. */
    boolean coldAccounts;

    /** Whether a tenth of the calls also scan the grants of their account. */
    boolean someScan;

    /** The share of the calls whose items are Zipf. The rest are uniform. */
    double hotShare;

    boolean oneKey;

    /** The share of the calls that also add to a counter. */
    double countingShare;

    int counters = 1;

    /** Transactions a second that write a disk row and add to the first counter. */
    int mixedRate;

    /** Leases a second that are granted and ended with no rows. */
    int leaseEndRate;

    /** How many times the mean rate arrives in a burst. */
    int burstHeight = 1;

    /** Zero for as many as the options say. */
    int clients;

    /** The same seed always gives the same shape. */
    static Shape draw(long seed) {
        SplittableRandom random = new SplittableRandom(seed);
        Shape shape = new Shape();
        shape.ordered = random.nextBoolean();
        shape.keyBytes = pick(random, 12, 16, 24, 36, 64, 120);
        shape.sharedKeyBytes = random.nextInt(3) == 0 ? shape.keyBytes - ItemRows.SHORTEST_KEY : 0;
        shape.leastFillerBytes = pick(random, 0, 16, 64, 200);
        shape.mostFillerBytes = shape.leastFillerBytes + pick(random, 0, 0, 40, 300, 1500);
        shape.indexGroups = pick(random, 0, 0, 0, 10, 1000, 1_000_000);
        shape.uniqueIndex = random.nextInt(3) == 0;
        shape.linked = random.nextInt(3) == 0;
        shape.leased = random.nextBoolean();
        shape.leaseEndRate = shape.leased ? pick(random, 0, 1) : 0;
        shape.diskRead = DiskRead.values()[random.nextInt(DiskRead.values().length)];
        shape.hotShare = pick(random, 0, 10, 50, 90) / 100.0;
        shape.countingShare = pick(random, 0, 0, 10, 50, 100) / 100.0;
        shape.counters = pick(random, 1, 10, 1000);
        shape.mixedRate = pick(random, 0, 0, 100);
        shape.weights.put(Operation.PUT, pick(random, 30, 50, 70));
        shape.weights.put(Operation.DELETE, pick(random, 10, 30, 50));
        shape.weights.put(Operation.GET, pick(random, 0, 20, 100));
        shape.weights.put(Operation.FIND, shape.uniqueIndex ? pick(random, 0, 20) : 0);
        if (random.nextBoolean()) {
            shape.orderedChildren = random.nextBoolean();
            shape.weights.put(Operation.ADD_CHILD, pick(random, 10, 30));
            shape.weights.put(Operation.SCAN_CHILDREN, pick(random, 0, 10, 30));
        }
        return shape;
    }

    private static int pick(SplittableRandom random, int... choices) {
        return choices[random.nextInt(choices.length)];
    }

    int weight(Operation operation) {
        return weights.getOrDefault(operation, 0);
    }

    boolean hasChildren() {
        return weight(Operation.ADD_CHILD) > 0;
    }

    /** The share of the items that exist once the puts and deletes have levelled off. */
    double liveShare() {
        return weight(Operation.PUT) / (double) (weight(Operation.PUT) + weight(Operation.DELETE));
    }

    @Override
    public String toString() {
        List<String> parts = new ArrayList<>();
        parts.add(ordered ? "ordered" : "hashed");
        parts.add("keys of " + keyBytes + " B");
        addIf(parts, sharedKeyBytes > 0, "the first " + sharedKeyBytes + " alike");
        parts.add("filler of " + leastFillerBytes + (mostFillerBytes > leastFillerBytes ? " to " + mostFillerBytes : "")
                + " B");
        addIf(parts, indexGroups > 0, "an index of " + indexGroups + " values");
        addIf(parts, uniqueIndex, "a unique index");
        addIf(parts, linked, "linked rows");
        addIf(parts, hasChildren(), (orderedChildren ? "ordered" : "hashed") + " children");
        addIf(parts, leased, "leased");
        addIf(parts, leaseEndRate > 0, "empty leases end");
        addIf(parts, diskRead != DiskRead.NONE, (coldAccounts ? "cold " : "") + words(diskRead) + " disk reads");
        addIf(parts, accountsRead > 1, accountsRead + " in each call");
        addIf(parts, someScan, "a tenth also scan");
        addIf(parts, hotShare > 0, "%.0f%% Zipf".formatted(100 * hotShare));
        addIf(parts, oneKey, "one key");
        addIf(parts, countingShare > 0, "%.0f%% add to a counter of %d".formatted(100 * countingShare, counters));
        addIf(parts, mixedRate > 0, mixedRate + " mixed a second");
        addIf(parts, burstHeight > 1, "bursts of " + burstHeight + " times the mean");
        addIf(parts, clients > 0, clients + " clients");
        return String.join(", ", parts) + "; "
                + weights.entrySet().stream()
                        .filter(weight -> weight.getValue() > 0)
                        .map(weight -> words(weight.getKey()) + " " + weight.getValue())
                        .collect(Collectors.joining(", "));
    }

    private static void addIf(List<String> parts, boolean wanted, String part) {
        if (wanted) {
            parts.add(part);
        }
    }

    /** A constant as it is typed and shown. */
    static String words(Enum<?> constant) {
        return constant.name().toLowerCase(Locale.ROOT).replace('_', '-');
    }
}
