package io.twinlog.client;

import io.twinlog.client.internal.ColumnNames;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Condition;
import io.twinlog.protocol.program.Expression;
import io.twinlog.protocol.program.Program;
import io.twinlog.protocol.program.Step;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.zip.CRC32;
import org.jspecify.annotations.Nullable;

/**
 * Which rows to read, in the order of the key or of an index. Each bound gives leading columns of that order.
 *
 * @param origin null unless it continues an earlier page
 */
public record Scan(
        String table,
        @Nullable String index,
        Columns prefix,
        Columns from,
        Columns to,
        Columns after,
        int limit,
        Step.Selection selection,
        @Nullable Origin origin) {
    /**
     * Where the earlier pages came from. A page from anywhere else, or in another order, would skip rows or join those of two tables.
     *
     * @param madeIn the history that made the table, or zero if that is not known
     * @param order a checksum of the columns that the pages went by, each with its name and its slot
     * @param epoch zero if the rows outlive a reset
     */
    public record Origin(String table, @Nullable String index, int tableId, long madeIn, long order, long epoch) {
        static Origin of(ColumnNames names, int tableId, @Nullable String index, long epoch) {
            return of(names.tableAsServed(tableId), names.madeIn(tableId), index, epoch);
        }

        public static Origin of(Table table, long madeIn, @Nullable String index, long epoch) {
            boolean inMemory = table.definition().storage() == Storage.MEMORY;
            return new Origin(table.name(), index, table.id(), madeIn, orderOf(table, index), inMemory ? epoch : 0);
        }

        /** Those of the program's scans and counts. */
        static List<Origin> allIn(Program program) {
            List<Origin> origins = new ArrayList<>(0);
            for (Step step : program.allSteps()) {
                Step read = step instanceof Step.Count count ? count.scan() : step;
                if (read instanceof Step.Scan scan && scan.origin() instanceof Origin origin) {
                    origins.add(origin);
                }
            }
            return origins;
        }

        private static long orderOf(Table table, @Nullable String index) {
            CRC32 sum = new CRC32();
            if (index == null || table.index(index).isPresent()) {
                for (String column : table.orderOf(index)) {
                    sum.update((table.slotOf(column) + "=" + column + ",").getBytes(StandardCharsets.UTF_8));
                }
            }
            return sum.getValue();
        }

        /** Throws a {@link Failure} unless the pages can go on under this schema. */
        public void check(Schema schema) {
            Table found = schema.table(table);
            checkTable(found.id(), schema);
            checkOrder(found);
        }

        void checkPage(int foundTableId, Result page) {
            TwinlogException.translating(() -> {
                checkTable(foundTableId, page.schemaAsServed());
                if (epoch != 0 && page.epoch() != epoch) {
                    throw ErrorCode.WRONG_EPOCH.failure(
                            "the table " + table + " was emptied by a reset while it was being listed");
                }
                checkOrder(page.tableAsServed(foundTableId));
                return page;
            });
        }

        public void checkTable(int foundTableId, Schema schema) {
            if (foundTableId != tableId
                    || HistoryId.differ(madeIn, schema.identities().of(tableId).madeIn())) {
                throw ErrorCode.NO_SUCH_TABLE.failure(
                        "the table " + table + " was dropped and made again while it was being listed");
            }
        }

        private void checkOrder(Table found) {
            if (order == orderOf(found, index)) {
                return;
            }
            throw index == null
                    ? ErrorCode.NO_SUCH_COLUMN.failure(
                            "a column of the key of table " + table + " was renamed while it was being listed")
                    : ErrorCode.NO_SUCH_INDEX.failure("the index " + index + " of table " + table
                            + " was dropped, or a column of its order renamed, while it was being listed");
        }
    }

    private static final int DEFAULT_LIMIT = 1000;

    /** The whole table, a thousand rows a page. */
    public static Scan of(String table) {
        return new Scan(
                table,
                null,
                Columns.NONE,
                Columns.NONE,
                Columns.NONE,
                Columns.NONE,
                DEFAULT_LIMIT,
                Step.Selection.NONE,
                null);
    }

    public Scan index(String name) {
        return new Scan(table, name, prefix, from, to, after, limit, selection, origin);
    }

    /** Keeps only the rows whose leading columns have these values. */
    public Scan prefix(Columns columns) {
        return new Scan(table, index, columns, from, to, after, limit, selection, origin);
    }

    /** Keeps only the rows at or above these values. */
    public Scan from(Columns columns) {
        return new Scan(table, index, prefix, columns, to, after, limit, selection, origin);
    }

    /** Keeps only the rows below these values. */
    public Scan to(Columns columns) {
        return new Scan(table, index, prefix, from, columns, after, limit, selection, origin);
    }

    /** Goes from the highest row to the lowest. {@link #from} is still the lower bound, and {@link #to} the upper. */
    public Scan descending() {
        return with(new Step.Selection(true, selection.startsWith(), selection.where(), selection.columns()));
    }

    /** Keeps only the rows in which the column that follows the {@link #prefix} begins with this string, or these bytes. */
    public Scan startsWith(Columns column) {
        return with(
                new Step.Selection(selection.descending(), column.values(), selection.where(), selection.columns()));
    }

    /**
     * Keeps only the rows that pass this test of their {@link Expression.RowColumn}s, and any earlier test. A page tests a bounded
     * number of rows, so it may be short or empty although there are more.
     */
    public Scan where(Condition test) {
        List<Condition> tests = new ArrayList<>();
        if (selection.where() != null) {
            tests.addAll(
                    selection.where() instanceof Condition.All all ? all.conditions() : List.of(selection.where()));
        }
        tests.add(test);
        return with(new Step.Selection(
                selection.descending(),
                selection.startsWith(),
                new Condition.All(List.copyOf(tests)),
                selection.columns()));
    }

    /** A test that each of these columns, which may be any, stands in the relation to its value. */
    public Scan where(Condition.Relation relation, Columns columns) {
        Scan tested = this;
        for (Map.Entry<String, Expression> column : columns.values().entrySet()) {
            tested = tested.where(
                    new Condition.Compare(new Expression.RowColumn(column.getKey()), relation, column.getValue()));
        }
        return tested;
    }

    /** A test that these columns have these values. */
    public Scan where(Columns columns) {
        return where(Condition.Relation.EQ, columns);
    }

    /**
     * Keeps only the rows in which this column holds a topic that the MQTT filter matches. If the column is part of the scan's
     * order, it skips the rows that cannot match.
     */
    public Scan matchesFilter(Columns filterByColumn) {
        return where(Condition.Relation.MATCHES_FILTER, filterByColumn);
    }

    /** The reverse of {@link #matchesFilter}: the column holds an MQTT filter that matches this topic. */
    public Scan matchesTopic(Columns topicByColumn) {
        return where(Condition.Relation.MATCHES_TOPIC, topicByColumn);
    }

    /** Returns only these columns, and the key. Asking a row for any other is an error. */
    public Scan columns(String... names) {
        if (names.length == 0) {
            throw TwinlogException.of(ErrorCode.BAD_REQUEST, "a scan must return at least one column");
        }
        return with(
                new Step.Selection(selection.descending(), selection.startsWith(), selection.where(), List.of(names)));
    }

    private Scan with(Step.Selection changed) {
        return new Scan(table, index, prefix, from, to, after, limit, changed, origin);
    }

    /** The most rows in one page. */
    public Scan limit(int rows) {
        return new Scan(table, index, prefix, from, to, after, rows, selection, origin);
    }

    /** Continues after the last row of an earlier page. */
    public Scan after(Row last) {
        return after(last, 0);
    }

    Scan after(Row last, long epoch) {
        Table of = last.tableAsServed();
        Set<String> ordering = new LinkedHashSet<>();
        if (index != null) {
            ordering.addAll(of.index(index)
                    .orElseThrow(
                            () -> TwinlogException.of(ErrorCode.NO_SUCH_INDEX, "the index " + index + " was dropped"))
                    .definition()
                    .columns());
        }
        ordering.addAll(of.definition().key());
        Columns position = Columns.NONE;
        List<Value> values = last.stored().columns();
        for (String column : ordering) {
            position = position.and(column, of.valueAt(values, last.requireRead(of.slotOf(column), column)));
        }
        return new Scan(table, index, prefix, from, to, position, limit, selection, last.origin(index, epoch));
    }

    Scan withOrigin(Origin required) {
        return new Scan(table, index, prefix, from, to, after, limit, selection, required);
    }

    /** Continues after a page of a count, or one with a filter. */
    Scan after(Result page, int tableId, byte[] last) {
        Table of = page.tableAsServed(tableId);
        Columns position = Columns.NONE;
        for (Map.Entry<String, Value> column :
                TwinlogException.translating(() -> of.positionOf(index, last)).entrySet()) {
            position = position.and(column.getKey(), column.getValue());
        }
        return new Scan(table, index, prefix, from, to, position, limit, selection, page.originOf(tableId, index));
    }

    Step.Scan toStep(boolean quiet) {
        return new Step.Scan(
                table,
                index,
                prefix.values(),
                from.values(),
                to.values(),
                after.values(),
                limit,
                quiet,
                selection,
                origin);
    }
}
