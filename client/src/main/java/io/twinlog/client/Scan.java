package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.program.Step;
import java.util.LinkedHashSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** Which rows to read, in the order of the key or of an index. Each bound gives leading columns of that order. */
public record Scan(
        String table, @Nullable String index, Columns prefix, Columns from, Columns to, Columns after, int limit) {
    private static final int DEFAULT_LIMIT = 1000;

    /** The whole table, a thousand rows a page. */
    public static Scan of(String table) {
        return new Scan(table, null, Columns.NONE, Columns.NONE, Columns.NONE, Columns.NONE, DEFAULT_LIMIT);
    }

    public Scan index(String name) {
        return new Scan(table, name, prefix, from, to, after, limit);
    }

    /** Only rows with these values. */
    public Scan prefix(Columns columns) {
        return new Scan(table, index, columns, from, to, after, limit);
    }

    /** Only rows at or above these values. */
    public Scan from(Columns columns) {
        return new Scan(table, index, prefix, columns, to, after, limit);
    }

    /** Only rows below these values. */
    public Scan to(Columns columns) {
        return new Scan(table, index, prefix, from, columns, after, limit);
    }

    /** The most rows in one page. */
    public Scan limit(int rows) {
        return new Scan(table, index, prefix, from, to, after, rows);
    }

    /** Continues after the last row of an earlier page. */
    public Scan after(Row last) {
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
        return new Scan(table, index, prefix, from, to, position, limit);
    }

    Step toStep(boolean quiet) {
        return new Step.Scan(table, index, prefix.values(), from.values(), to.values(), after.values(), limit, quiet);
    }
}
