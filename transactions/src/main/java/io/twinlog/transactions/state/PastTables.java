package io.twinlog.transactions.state;

import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.Deque;
import java.util.List;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The definitions that tables had until a column was added, renamed or dropped, or an index or the table was dropped. Rows hold no names, so a change or an
 * answer from before then needs its definition to be read. The oldest are forgotten first. Only the loop may use it.
 */
public final class PastTables {
    private static final long MOST_HEAP_BYTES = 2 << 20;
    private static final int TABLE_HEAP_BYTES = 1 << 10;
    private static final int COLUMN_HEAP_BYTES = 256;

    /** @param until the position of the change, from which on the table was different or gone */
    private record Former(Table table, long until, boolean dropped) {
        long heapBytes() {
            return TABLE_HEAP_BYTES + 4L * table.encodedBytes() + (long) COLUMN_HEAP_BYTES * table.slotCount();
        }
    }

    private final Deque<Former> formers = new ArrayDeque<>();
    private long heapBytes;
    private long knownFrom;

    /** The same for the tables whose names share each hash, so that one table's many changes cost the others nothing. */
    private final long[] knownFromByName = new long[4096];

    void startAt(long position) {
        formers.clear();
        heapBytes = 0;
        knownFrom = position;
        Arrays.fill(knownFromByName, position);
    }

    void onChange(long position, Schema before, Schema after) {
        for (Table table : superseded(before, after)) {
            formers.add(new Former(table, position, after.withId(table.id()) == null));
            heapBytes += formers.getLast().heapBytes();
        }
        while (heapBytes > MOST_HEAP_BYTES) {
            Former oldest = formers.removeFirst();
            heapBytes -= oldest.heapBytes();
            knownFrom = oldest.until;
            knownFromByName[placeOf(oldest.table.name())] = oldest.until;
        }
    }

    /** The tables whose definitions the later schema cannot stand in for. */
    static List<Table> superseded(Schema before, Schema after) {
        return before.tables().stream()
                .filter(table -> !standsIn(table, after.withId(table.id())))
                .toList();
    }

    private static boolean standsIn(Table table, @Nullable Table later) {
        if (later == null) {
            return false;
        }
        return table.equals(later)
                || (hasSameColumns(table, later)
                        && table.indexes().stream()
                                .allMatch(index -> later.indexes().stream().anyMatch(kept -> kept.id() == index.id())));
    }

    static boolean hasSameColumns(Table table, Table later) {
        return table.definition().columns().equals(later.definition().columns())
                && IntStream.range(0, table.slotCount())
                        .allMatch(slot -> table.columnAt(slot).equals(later.columnAt(slot)));
    }

    /** Forgets the changes after this position, which were never committed. */
    void rollBackTo(long position) {
        while (!formers.isEmpty() && formers.getLast().until > position) {
            heapBytes -= formers.removeLast().heapBytes();
        }
    }

    /** Whether every change after this position is known. */
    public boolean reaches(long position) {
        return position >= knownFrom;
    }

    /** The same for the tables of one name. */
    public boolean reaches(long position, String name) {
        return position >= knownFromByName[placeOf(name)];
    }

    private int placeOf(String name) {
        return Math.floorMod(name.hashCode(), knownFromByName.length);
    }

    /** The table with the columns that it had at this position, or null if it has them still. It may have later indexes. */
    public @Nullable Table at(long position, int tableId) {
        return firstAfter(position, former -> former.table.id() == tableId);
    }

    /** Those of these tables that are known, as they were at this position. */
    public List<Table> at(long position, List<Integer> tableIds, Schema now) {
        return tableIds.stream()
                .flatMap(id -> Stream.concat(Stream.ofNullable(at(position, id)), Stream.ofNullable(now.withId(id)))
                        .limit(1))
                .toList();
    }

    /** The first table of this name to be dropped after this position, as it was last. */
    public @Nullable Table droppedAfter(long position, String name) {
        return firstAfter(
                position, former -> former.dropped && former.table.name().equals(name));
    }

    private @Nullable Table firstAfter(long position, Predicate<Former> wanted) {
        Table found = null;
        for (Former former : formers.reversed()) {
            if (former.until <= position) {
                break;
            }
            found = wanted.test(former) ? former.table : found;
        }
        return found;
    }
}
