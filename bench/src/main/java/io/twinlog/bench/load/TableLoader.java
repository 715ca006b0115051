package io.twinlog.bench.load;

import io.twinlog.client.Arguments;
import io.twinlog.client.Columns;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.Column;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.TableDefinition;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;
import java.util.function.ObjIntConsumer;
import org.jspecify.annotations.Nullable;

/** Makes a benchmark's tables, and fills them in large transactions. */
public final class TableLoader {
    private static final int BATCH_BYTES = 128 << 10;
    private static final int MOST_BATCH_ROWS = 256;
    private static final int BATCHES_IN_FLIGHT = 16;
    private static final long PROGRESS_NANOS = 2_000_000_000;

    private final Twinlog db;
    private final Consumer<String> progress;

    public TableLoader(Twinlog db, Consumer<String> progress) {
        this.db = db;
        this.progress = progress;
    }

    /** Drops nothing unless every one of the tables is absent or is a benchmark's, with this very definition. */
    public void createEmpty(List<TableDefinition> tables) {
        List<TableDefinition> existing = db.tables().schema().tables().stream()
                .map(table -> table.definition())
                .filter(found -> tables.stream().anyMatch(table -> table.name().equals(found.name())))
                .toList();
        for (TableDefinition found : existing) {
            if (!tables.contains(found)) {
                throw ErrorCode.ALREADY_DEFINED.failure(
                        "table " + found.name() + " is not this benchmark's; choose another --table-prefix");
            }
        }
        existing.forEach(table -> db.tables().drop(table.name()));
        tables.forEach(table -> db.tables().create(table));
    }

    /**
     * Puts the rows numbered from {@code first} to below {@code end}, in order.
     *
     * @param row adds the values of every column of the row with that number
     */
    public void fill(
            TableDefinition table,
            int first,
            int end,
            int rowBytes,
            @Nullable LeaseId lease,
            ObjIntConsumer<Arguments> row) {
        int batchRows = Math.clamp(BATCH_BYTES / (rowBytes + 1), 1, MOST_BATCH_ROWS);
        Prepared program = putRows(table, batchRows, lease);
        Queue<CompletableFuture<Result>> open = new ArrayDeque<>();
        long reported = System.nanoTime();
        for (int start = first; start < end; start += batchRows) {
            Arguments arguments = new Arguments();
            for (int i = 0; i < batchRows; i++) {
                row.accept(arguments, Math.min(start + i, end - 1));
            }
            open.add(db.runAsync(program, arguments));
            if (open.size() >= BATCHES_IN_FLIGHT) {
                await(open.remove());
            }
            if (System.nanoTime() - reported > PROGRESS_NANOS) {
                reported = System.nanoTime();
                progress.accept("  %s: %,d of %,d rows".formatted(table.name(), start, end));
            }
        }
        open.forEach(TableLoader::await);
    }

    private static void await(CompletableFuture<Result> batch) {
        try {
            batch.join();
        } catch (CompletionException e) {
            throw new IllegalStateException(
                    "loading failed: " + TwinlogException.unwrap(e).getMessage(), e);
        }
    }

    private static Prepared putRows(TableDefinition table, int rows, @Nullable LeaseId lease) {
        Steps steps = new Steps();
        int argument = 0;
        for (int i = 0; i < rows; i++) {
            Columns row = Columns.NONE;
            for (Column column : table.columns()) {
                row = row.and(column.name(), Terms.arg(argument++));
            }
            RowStep put = steps.put(table.name(), row).quiet();
            if (lease != null) {
                put.lease(lease);
            }
        }
        return steps.prepare();
    }
}
