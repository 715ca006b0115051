package io.twinlog.measure;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.NodeMemory;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.IndexDefinition;
import java.util.List;

/** How much the memory tables hold. */
final class Capacity {
    private static final int ROWS_PER_STEP = 20_000;

    private Capacity() {}

    /** Runs the wave briefly, so that the node's other memory is in use, and then fills an indexed table. */
    static Figures fill(Trial trial) {
        Figures figures = trial.run.measure(trial.wave(), trial.progress);
        try (Twinlog db = trial.client().connect()) {
            PlainTable table = new PlainTable(trial, db);
            db.tables().createIndex(PlainTable.NAME, new IndexDefinition("by_group", List.of("group"), false));
            int rows = 0;
            while (fits(table, rows)) {
                rows += ROWS_PER_STEP;
            }
            trial.note("rows", rows);
            trial.note("tableMebibytes", NodeMemory.tableBytes(db) / (double) (1 << 20));
            db.tables().drop(PlainTable.NAME);
        }
        return figures;
    }

    private static boolean fits(PlainTable table, int first) {
        try {
            table.fill(first, first + ROWS_PER_STEP);
            return true;
        } catch (IllegalStateException e) {
            if (e.getCause() != null
                    && TwinlogException.unwrap(e.getCause()) instanceof TwinlogException refusal
                    && refusal.code() == ErrorCode.MEMORY_FULL) {
                return false;
            }
            throw e;
        }
    }
}
