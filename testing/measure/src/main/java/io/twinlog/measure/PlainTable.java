package io.twinlog.measure;

import static io.twinlog.client.TableBuilder.memoryTable;

import io.twinlog.bench.load.Names;
import io.twinlog.bench.load.TableLoader;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.TableDefinition;

/** A hashed memory table of numbered rows, for measurements that need one beside the wave's. */
final class PlainTable {
    static final String NAME = "plain";
    static final int GROUPS = 1000;

    private static final int FILLER_BYTES = 100;
    private static final TableDefinition DEFINITION = memoryTable(NAME)
            .key("name", ColumnType.STRING)
            .column("group", ColumnType.INT64)
            .column("filler", ColumnType.BYTES)
            .unordered()
            .build();

    private final Names names;
    private final TableLoader loader;

    /** Creates it. */
    PlainTable(Trial trial, Twinlog db) {
        names = new Names(trial.options.seed, Names.SHORTEST_CLIENT_ID, Names.SHORTEST_CLIENT_ID);
        loader = new TableLoader(db, trial.progress);
        db.tables().create(DEFINITION);
    }

    /** Each row's key is {@link Names#name} of its number. */
    void fill(int first, int end) {
        loader.fill(
                DEFINITION,
                first,
                end,
                FILLER_BYTES,
                null,
                (row, number) ->
                        row.add(Names.name(number)).add(number % GROUPS).add(names.filler(number, FILLER_BYTES)));
    }
}
