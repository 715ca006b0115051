package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Step;
import java.util.LinkedHashSet;
import java.util.Map;
import java.util.Set;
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
        @Nullable Origin origin) {
    /**
     * Where the earlier pages came from. A page from anywhere else would end the listing early, or join the rows of two tables.
     *
     * @param epoch zero if the rows outlive a reset
     */
    public record Origin(int tableId, long epoch) {
        public static Origin of(Table table, long epoch) {
            return new Origin(table.id(), table.definition().storage() == Storage.MEMORY ? epoch : 0);
        }

        /** Throws a {@link Failure} unless a page of this table, read in this epoch, belongs with the earlier ones. */
        public void check(String table, int foundTableId, long foundEpoch) {
            if (foundTableId != tableId) {
                throw ErrorCode.NO_SUCH_TABLE.failure(
                        "the table " + table + " was dropped and made again while it was being listed");
            } else if (epoch != 0 && foundEpoch != epoch) {
                throw ErrorCode.WRONG_EPOCH.failure(
                        "the table " + table + " was emptied by a reset while it was being listed");
            }
        }
    }

    private static final int DEFAULT_LIMIT = 1000;

    /** The whole table, a thousand rows a page. */
    public static Scan of(String table) {
        return new Scan(table, null, Columns.NONE, Columns.NONE, Columns.NONE, Columns.NONE, DEFAULT_LIMIT, null);
    }

    public Scan index(String name) {
        return new Scan(table, name, prefix, from, to, after, limit, origin);
    }

    /** Keeps only the rows whose leading columns have these values. */
    public Scan prefix(Columns columns) {
        return new Scan(table, index, columns, from, to, after, limit, origin);
    }

    /** Keeps only the rows at or above these values. */
    public Scan from(Columns columns) {
        return new Scan(table, index, prefix, columns, to, after, limit, origin);
    }

    /** Keeps only the rows below these values. */
    public Scan to(Columns columns) {
        return new Scan(table, index, prefix, from, columns, after, limit, origin);
    }

    /** The most rows in one page. */
    public Scan limit(int rows) {
        return new Scan(table, index, prefix, from, to, after, rows, origin);
    }

    /** Continues after the last row of an earlier page. */
    public Scan after(Row last) {
        return after(last, 0);
    }

    Scan after(Row last, long epoch) {
        Table of = last.table();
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
        for (String column : ordering) {
            position = position.and(column, last.value(column));
        }
        return new Scan(table, index, prefix, from, to, position, limit, Origin.of(of, epoch));
    }

    Scan withOrigin(Origin required) {
        return new Scan(table, index, prefix, from, to, after, limit, required);
    }

    /** Continues after a page of a count. */
    Scan after(Table of, byte[] last, long epoch) {
        Columns position = Columns.NONE;
        for (Map.Entry<String, Value> column :
                TwinlogException.translating(() -> of.positionOf(index, last)).entrySet()) {
            position = position.and(column.getKey(), column.getValue());
        }
        return new Scan(table, index, prefix, from, to, position, limit, Origin.of(of, epoch));
    }

    Step.Scan toStep(boolean quiet) {
        return new Step.Scan(table, index, prefix.values(), from.values(), to.values(), after.values(), limit, quiet);
    }
}
