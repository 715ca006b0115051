package io.twinlog.protocol;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.IntFunction;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * The column {@code results} of a keyed request's record: a version, and then {@link Results}. The client that ran the request appends
 * the tables as they were then, each as a tally of a step that no program has.
 *
 * @param steps null if they are withheld
 */
public record KeptResults(Version version, @Nullable List<StepResult> steps, List<Table> tables) {
    private static final int TABLE_STEP = Integer.MAX_VALUE;

    /** Stands in place of the results. Its kind is none that exists, so a client that does not know it fails to read it. */
    private static final byte[] WITHHELD = {0, Byte.MAX_VALUE};

    public static KeptResults read(byte[] kept) {
        Version version = Version.fromBytes(kept);
        byte[] results = Arrays.copyOfRange(kept, Version.BYTES, kept.length);
        if (Arrays.equals(Arrays.copyOf(results, WITHHELD.length), WITHHELD)) {
            return new KeptResults(version, null, List.of());
        }
        List<StepResult> steps = new ArrayList<>();
        List<Table> tables = new ArrayList<>();
        for (StepResult step : Results.read(results)) {
            if (step.step() == TABLE_STEP && step instanceof StepResult.Tally tally && tally.last() != null) {
                tables.add(Table.read(new ByteSource(tally.last())));
            } else {
                steps.add(step);
            }
        }
        return new KeptResults(version, steps, tables);
    }

    /** What to append to these results, so that their columns keep the names of their time. */
    public static byte[] tablesOf(List<StepResult> steps, IntFunction<Table> tables) {
        ByteSink out = new ByteSink();
        steps.stream()
                .filter(step -> step instanceof StepResult.Rows || showsRows(step))
                .mapToInt(KeptResults::tableIdOf)
                .distinct()
                .forEach(id -> {
                    ByteSink table = new ByteSink();
                    tables.apply(id).write(table);
                    Results.writeTally(out, TABLE_STEP, id, 0, table.toByteArray());
                });
        return out.toByteArray();
    }

    /**
     * The column as a caller may see it now. Dropped columns are blank, and all results are withheld if any are rows of a table that has
     * been dropped, or come from one that the caller may not read.
     */
    public static byte[] redact(byte[] kept, Schema schema, Predicate<String> mayRead) {
        if (kept.length <= Version.BYTES) {
            return kept;
        }
        ByteSink out = new ByteSink(kept.length).writeRaw(kept, 0, Version.BYTES);
        try {
            for (StepResult step : Results.read(Arrays.copyOfRange(kept, Version.BYTES, kept.length))) {
                Table table = step.step() == TABLE_STEP ? null : schema.withId(tableIdOf(step));
                if (table == null ? step.step() != TABLE_STEP && showsRows(step) : !mayRead.test(table.name())) {
                    return withheld(kept);
                }
                Results.write(out, table == null ? step : withoutDropped(step, table));
            }
            return out.toByteArray();
        } catch (MalformedException | IndexOutOfBoundsException notResults) {
            // They are withheld already, or their owner has written something else there.
            return withheld(kept);
        }
    }

    private static byte[] withheld(byte[] kept) {
        return new ByteSink().writeRaw(kept, 0, Version.BYTES).toByteArrayWith(WITHHELD);
    }

    private static StepResult withoutDropped(StepResult step, Table table) {
        if (step instanceof StepResult.OneRow one && one.row() != null) {
            return new StepResult.OneRow(one.step(), one.tableId(), withoutDropped(one.row(), table));
        } else if (step instanceof StepResult.Rows page) {
            List<StoredRow> rows =
                    page.rows().stream().map(row -> withoutDropped(row, table)).toList();
            return new StepResult.Rows(page.step(), page.tableId(), rows, page.more());
        }
        return step;
    }

    private static StoredRow withoutDropped(StoredRow row, Table table) {
        return new StoredRow(row.key(), Redaction.withoutDropped(table, row.value()));
    }

    private static boolean showsRows(StepResult step) {
        return (step instanceof StepResult.OneRow one && one.row() != null)
                || (step instanceof StepResult.Rows page && !page.rows().isEmpty())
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
        List<Table> named = tables.stream()
                .map(table -> lessDropped(table, Objects.requireNonNullElse(now.withId(table.id()), table)))
                .sorted(Comparator.comparingInt(Table::id))
                .toList();
        return named.isEmpty() ? now : new Schema(now.revision(), now.nextId(), named);
    }

    /** A table as it was, without the columns that it has lost since, whose values are blank wherever they leave a node. */
    public static Table lessDropped(Table then, Table now) {
        Table table = then;
        for (int slot = 0; slot < Math.min(then.slotCount(), now.slotCount()); slot++) {
            String name = then.columnAt(slot).name();
            if (now.isDropped(slot) && !then.isDropped(slot)) {
                List<Index> others = table.indexes().stream()
                        .filter(index -> !index.definition().columns().contains(name))
                        .toList();
                table = TableChange.NONE.drop(name).applyTo(table.withIndexes(others));
            }
        }
        return table;
    }
}
