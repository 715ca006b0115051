package io.twinlog.protocol;

import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.Collections;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.IntConsumer;
import java.util.function.Predicate;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * The column {@code results} of a keyed request's record: a version, and then {@link Results}. The tables of their rows follow as they
 * were then, each as a tally of a step that no program has. One that does not fit has only a checksum of its names, as the tally's count.
 * The count of one that fits has a bit for each of its indexed columns. Last comes a tally of table zero for each step that tells where it
 * ended, with the bits of its own index. Records of release 0.6 lack those.
 *
 * @param steps null if they are withheld
 */
public record KeptResults(Version version, @Nullable List<StepResult> steps, List<Table> tables) {
    private static final int TABLE_STEP = Integer.MAX_VALUE;

    /** A kept error has a tally of this step for each table that it may quote, with the number of columns that were dropped by then. */
    private static final int QUOTED_STEP = TABLE_STEP - 1;

    private static final int SLOT_BITS = 62;

    /** Redacting the place where a page ended is as much work as so many steps. */
    private static final int PARTS_OF_AN_END = 4;

    /** Stands in place of the results. Its kind is none that exists, so a client that does not know it fails to read it. */
    private static final byte[] WITHHELD = {0, Byte.MAX_VALUE};

    public static KeptResults read(byte[] kept) {
        Version version = Version.fromBytes(kept);
        byte[] results = Arrays.copyOfRange(kept, Version.BYTES, kept.length);
        if (isWithheld(kept)) {
            return new KeptResults(version, null, List.of());
        }
        List<StepResult> steps = new ArrayList<>();
        List<Table> tables = new ArrayList<>();
        for (StepResult step : Results.read(results)) {
            if (step.step() != TABLE_STEP) {
                steps.add(step);
            } else if (step instanceof StepResult.Tally tally && tally.last() != null) {
                tables.add(Table.read(new ByteSource(tally.last())));
            }
        }
        return new KeptResults(version, steps, tables);
    }

    /**
     * What to append to these results, so that their columns keep the names of their time.
     *
     * @param indexedByStep {@link #slotsOf} the index of each step that goes by one
     */
    public static byte[] tablesOf(byte[] results, Schema schema, Map<Integer, Long> indexedByStep) {
        List<StepResult> steps = Results.read(results);
        List<Table> tables = tablesToName(steps).stream()
                .flatMap(id -> Stream.ofNullable(schema.withId(id)))
                .toList();
        ByteSink out = new ByteSink();
        for (Table table : Schema.ofOnly(tables).withoutRowData().tables()) {
            if (results.length + out.size() + table.encodedBytes() <= Limits.KEPT_RESULT_BYTES) {
                ByteSink definition = new ByteSink(table.encodedBytes());
                table.write(definition);
                Results.writeTally(out, TABLE_STEP, table.id(), indexedSlots(table), definition.toByteArray());
            } else {
                Results.writeTally(out, TABLE_STEP, table.id(), checksumOfNames(table), null);
            }
        }
        steps.stream()
                .filter(KeptResults::hasEnd)
                .forEach(step ->
                        Results.writeTally(out, TABLE_STEP, 0, indexedByStep.getOrDefault(step.step(), 0L), null));
        return out.toByteArray();
    }

    /** The ids of the tables whose definitions it takes to read these results. */
    public static List<Integer> tablesToName(List<StepResult> steps) {
        return steps.stream()
                .filter(KeptResults::hasColumns)
                .map(KeptResults::tableIdOf)
                .distinct()
                .toList();
    }

    private static long indexedSlots(Table table) {
        return table.indexes().stream()
                .mapToLong(index -> slotsOf(table, index))
                .reduce(0, (some, more) -> some | more);
    }

    /** A bit for each column of the index. */
    public static long slotsOf(Table table, Index index) {
        return bitsOf(index.definition().columns().stream().mapToInt(table::slotOf));
    }

    private static boolean hasEnd(StepResult step) {
        return step.step() != TABLE_STEP
                && ((step instanceof StepResult.Rows page && page.last() != null)
                        || (step instanceof StepResult.Tally tally && tally.last() != null));
    }

    /** Far slots share their bits with near ones. */
    private static long bitsOf(IntStream slots) {
        return slots.mapToLong(slot -> 1L << (slot % SLOT_BITS)).reduce(0, (some, more) -> some | more);
    }

    /** The column for an error whose message may quote rows of these tables. It is withheld once one of them loses a column. */
    public static byte[] ofErrorIn(List<Table> tables) {
        ByteSink out = new ByteSink().writeRaw(Version.ZERO.toBytes());
        tables.forEach(table -> Results.writeTally(out, QUOTED_STEP, table.id(), droppedColumns(table), null));
        return out.toByteArray();
    }

    private static long droppedColumns(Table table) {
        return table.droppedSlots().cardinality();
    }

    private static boolean quotesWhatIsGone(StepResult step, @Nullable Table now) {
        return step.step() == QUOTED_STEP
                && step instanceof StepResult.Tally then
                && (now == null || droppedColumns(now) > then.count());
    }

    static boolean isWithheld(byte[] kept) {
        int end = Version.BYTES + WITHHELD.length;
        return kept.length >= end && Arrays.equals(kept, Version.BYTES, end, WITHHELD, 0, WITHHELD.length);
    }

    private static boolean hasColumns(StepResult step) {
        return step instanceof StepResult.Rows || showsRows(step);
    }

    /**
     * The column as a caller may see it now. Dropped columns are blank, and all results are withheld if any are rows of a table that has
     * been dropped, or come from one that the caller may not read.
     *
     * @param onParts hears how many steps and rows there are to go through
     */
    public static byte[] redact(byte[] kept, Schema schema, Predicate<String> mayRead, IntConsumer onParts) {
        if (kept.length <= Version.BYTES) {
            return kept;
        }
        ByteSink out = new ByteSink(kept.length).writeRaw(kept, 0, Version.BYTES);
        try {
            List<StepResult> steps = Results.read(Arrays.copyOfRange(kept, Version.BYTES, kept.length));
            onParts.accept(steps.size());
            Map<Integer, Long> indexed = indexedSlotsIn(steps);
            Map<Integer, Long> checksums = new HashMap<>();
            Map<Integer, Long> droppedBits = new HashMap<>();
            List<Long> ends = indexedSlotsOfEnds(steps);
            onParts.accept(PARTS_OF_AN_END * ends.size());
            Iterator<Long> ofEnds = ends.iterator();
            for (StepResult step : steps) {
                Table table = step.step() == TABLE_STEP ? null : schema.withId(tableIdOf(step));
                if (table == null ? step.step() != TABLE_STEP && showsRows(step) : !mayRead.test(table.name())) {
                    return withheld(kept);
                } else if (hasLostItsNames(step, schema, checksums) || quotesWhatIsGone(step, table)) {
                    return withheld(kept);
                }
                long slots =
                        hasEnd(step) && ofEnds.hasNext() ? ofEnds.next() : indexed.getOrDefault(tableIdOf(step), -1L);
                if (step instanceof StepResult.Rows page) {
                    onParts.accept(page.rows().size());
                }
                boolean hidesEnd = table != null
                        && hasEnd(step)
                        && (slots
                                        & droppedBits.computeIfAbsent(
                                                table.id(), id -> bitsOf(table.droppedSlots().stream())))
                                != 0;
                Results.write(out, table == null ? step : withoutDropped(step, table, hidesEnd));
            }
            return out.toByteArray();
        } catch (MalformedException | IndexOutOfBoundsException notResults) {
            // They are withheld already, or their owner has written something else there.
            return withheld(kept);
        }
    }

    /** One for each step that tells where it ended. */
    private static List<Long> indexedSlotsOfEnds(List<StepResult> steps) {
        List<Long> slots = new ArrayList<>();
        for (StepResult step : steps) {
            if (step.step() == TABLE_STEP && step instanceof StepResult.Tally end && end.tableId() == 0) {
                slots.add(end.count());
            }
        }
        return slots;
    }

    /** By the table's id. A table is left out if its record does not tell, and one that has only a checksum cannot have lost any. */
    private static Map<Integer, Long> indexedSlotsIn(List<StepResult> steps) {
        Map<Integer, Long> slots = new TreeMap<>();
        for (StepResult step : steps) {
            if (step.step() == TABLE_STEP && step instanceof StepResult.Tally then && then.count() != 0) {
                slots.put(then.tableId(), then.last() == null ? 0 : then.count());
            }
        }
        return slots;
    }

    private static boolean hasLostItsNames(StepResult step, Schema schema, Map<Integer, Long> checksums) {
        Table now = step.step() == TABLE_STEP ? schema.withId(tableIdOf(step)) : null;
        return now != null
                && step instanceof StepResult.Tally then
                && then.last() == null
                && then.count() != checksums.computeIfAbsent(now.id(), id -> checksumOfNames(now));
    }

    private static long checksumOfNames(Table table) {
        CRC32 sum = new CRC32();
        for (int slot = 0; slot < table.slotCount(); slot++) {
            sum.update((table.columnAt(slot).name() + ",").getBytes(StandardCharsets.UTF_8));
        }
        return sum.getValue();
    }

    private static byte[] withheld(byte[] kept) {
        return new ByteSink().writeRaw(kept, 0, Version.BYTES).toByteArrayWith(WITHHELD);
    }

    private static StepResult withoutDropped(StepResult step, Table table, boolean hidesEnd) {
        if (step instanceof StepResult.OneRow one && one.row() != null) {
            return new StepResult.OneRow(one.step(), one.tableId(), withoutDropped(one.row(), table));
        } else if (step instanceof StepResult.Rows page) {
            List<StoredRow> rows =
                    page.rows().stream().map(row -> withoutDropped(row, table)).toList();
            return new StepResult.Rows(
                    page.step(),
                    page.tableId(),
                    rows,
                    page.more(),
                    withoutDropped(page.last(), table, hidesEnd),
                    page.chosen());
        } else if (step instanceof StepResult.Tally tally) {
            return new StepResult.Tally(
                    tally.step(), tally.tableId(), tally.count(), withoutDropped(tally.last(), table, hidesEnd));
        }
        return step;
    }

    private static byte @Nullable [] withoutDropped(byte @Nullable [] last, Table table, boolean hidesEnd) {
        return last != null && hidesEnd ? keyOf(last, table) : last;
    }

    /** A count ends at a row's key, or at an index's entry, which has the indexed values before that key. */
    private static byte[] keyOf(byte[] entry, Table table) {
        int columns = 0;
        for (int at = 0; at < entry.length; columns++) {
            int end = Keys.columnEnd(entry, at);
            if (end <= at || end > entry.length) {
                throw new MalformedException("a column passes the end of its key");
            }
            at = end;
        }
        return Arrays.copyOfRange(entry, Keys.columnStart(entry, columns - table.keyColumns()), entry.length);
    }

    private static StoredRow withoutDropped(StoredRow row, Table table) {
        return new StoredRow(row.key(), Redaction.withoutDropped(table, row.value()));
    }

    private static boolean showsRows(StepResult step) {
        return (step instanceof StepResult.OneRow one && one.row() != null)
                || (step instanceof StepResult.Rows page
                        && (page.more() || !page.rows().isEmpty()))
                || (step instanceof StepResult.Tally tally && tally.last() != null);
    }

    /** Zero, which no table has, if the result names none. */
    private static int tableIdOf(StepResult step) {
        if (step instanceof StepResult.OneRow one) {
            return one.tableId();
        } else if (step instanceof StepResult.Rows page) {
            return page.tableId();
        }
        return step instanceof StepResult.Tally tally ? tally.tableId() : 0;
    }

    /** The schema by which to name the rows: each table as it was then, less the columns that have been dropped since. */
    public Schema namesUnder(Schema now) {
        Map<Integer, Table> named = new TreeMap<>();
        now.tables().forEach(table -> named.put(table.id(), table));
        tables.forEach(table -> named.put(table.id(), lessDropped(table, named.getOrDefault(table.id(), table))));
        return new Schema(now.revision(), now.nextId(), List.copyOf(named.values()), now.identities());
    }

    /** A table as it was, without the columns that it has lost since, whose values are blank wherever they leave a node. */
    public static Table lessDropped(Table then, Table now) {
        List<String> names = IntStream.range(0, Math.min(then.slotCount(), now.slotCount()))
                .filter(slot -> now.isDropped(slot) && !then.isDropped(slot))
                .mapToObj(slot -> then.columnAt(slot).name())
                .toList();
        List<Index> others = then.indexes().stream()
                .filter(index -> Collections.disjoint(index.definition().columns(), names))
                .toList();
        return names.isEmpty() ? then : TableChange.dropped(then.withIndexes(others), names);
    }
}
