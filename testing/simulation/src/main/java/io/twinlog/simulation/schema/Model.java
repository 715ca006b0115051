package io.twinlog.simulation.schema;

import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Index;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;

/** What one table and its index on the tag must hold, if transactions take effect in the order of their versions. */
final class Model {
    /** The value is unique to the write. */
    record Item(long key, long tag, long value) {}

    private final NavigableMap<Long, Item> rows = new TreeMap<>();
    /** By key, the rows that have another value than its default in the column that comes and goes. */
    private final Map<Long, Long> extras = new HashMap<>();

    private @Nullable Long extraDefault;
    private long epoch;
    private boolean exists;
    private boolean onDisk;
    private boolean indexed;
    private boolean unique;
    /** The build ends when it likes, so this is true only once an answer has shown it. */
    private boolean ready;

    private boolean hadDuplicates;
    private boolean wereFull;
    private boolean wereFullInBuild;

    static void expect(@Nullable Object found, @Nullable Object expected, String what) {
        if (!Objects.equals(found, expected)) {
            throw new AssertionError("model: " + what + "\nfound    " + found + "\nexpected " + expected);
        }
    }

    boolean exists() {
        return exists;
    }

    boolean indexed() {
        return indexed;
    }

    boolean mayBeUnready() {
        return indexed && !ready;
    }

    boolean mayHaveFailed() {
        return hadDuplicates || (wereFullInBuild && !onDisk && !ready);
    }

    /** A schema hides why a build failed, and the refusal of a scan by the index says it. */
    boolean mayHaveFailedAs(String refusal) {
        return hadDuplicates || (mayHaveFailed() && refusal.contains("the memory tables are at their limit"));
    }

    /** Says whether the memory tables were nearly full during the calls that are replayed next, or since those before. */
    void noteFullness(boolean full) {
        wereFull = full;
        wereFullInBuild |= full && indexed;
    }

    void enter(long newEpoch) {
        if (newEpoch != epoch && !onDisk) {
            rows.clear();
        }
        epoch = newEpoch;
    }

    void create(boolean disk) {
        exists = true;
        onDisk = disk;
    }

    void drop() {
        rows.clear();
        exists = false;
        setExtra(null);
        dropIndex();
    }

    /** @param initial null to drop the column */
    void setExtra(@Nullable Long initial) {
        extraDefault = initial;
        extras.clear();
    }

    boolean hasExtra() {
        return extraDefault != null;
    }

    /** Adds one to a row's extra column. */
    void raiseExtra(long key) {
        extras.put(key, extraOf(key) + 1);
    }

    long extraOf(long key) {
        expect(true, hasExtra(), "whether the table has the column");
        return extras.getOrDefault(key, Objects.requireNonNull(extraDefault));
    }

    void createIndex(boolean isUnique) {
        indexed = true;
        unique = isUnique;
        wereFullInBuild = wereFull;
        noteDuplicates();
    }

    void dropIndex() {
        indexed = unique = ready = hadDuplicates = wereFullInBuild = false;
    }

    void sawIndex(Index.@Nullable State state) {
        expect(state != null, indexed, "whether the index exists");
        expect(ready && state != Index.State.READY, false, "whether a ready index went back");
        if (state == Index.State.FAILED) {
            expect(mayHaveFailed(), true, "whether the failed build had a cause");
        }
        ready = state == Index.State.READY;
        noteDuplicates();
    }

    @Nullable
    Item get(long key) {
        return table().get(key);
    }

    void put(Item item) {
        table().put(item.key, item);
        extras.remove(item.key);
    }

    void delete(long key) {
        table().remove(key);
    }

    /** From inclusive, to exclusive. */
    List<Item> range(long from, long to) {
        return List.copyOf(table().subMap(from, to).values());
    }

    List<Item> byTag() {
        return table().values().stream()
                .sorted(Comparator.comparingLong(Item::tag))
                .toList();
    }

    boolean wouldBreakUniqueness(Item item) {
        return unique && rows.values().stream().anyMatch(row -> row.tag == item.tag && row.key != item.key);
    }

    /** To be called after each transaction. */
    void noteDuplicates() {
        if (unique && rows.values().stream().map(Item::tag).distinct().count() < rows.size()) {
            hadDuplicates = true;
            expect(ready, false, "whether a unique index is ready while two rows share a tag");
        }
    }

    private NavigableMap<Long, Item> table() {
        expect(true, exists, "whether the table exists");
        return rows;
    }

    static boolean mayComeFromFaults(Throwable error) {
        return error instanceof TwinlogException failure
                && (failure.code().retryable() || failure instanceof TwinlogException.UnknownOutcome);
    }
}
