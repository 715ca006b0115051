package io.twinlog.faults.recorders;

import io.twinlog.checker.features.CounterChecker;
import io.twinlog.checker.features.Increment;
import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.history.Stamp;
import io.twinlog.client.Columns;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Version;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writers that raise counters in disk, memory and mixed transactions, for watches and backups to be compared with. */
final class Counters {
    static final String TABLES = "counters_*";
    static final List<Table> ON_DISK = List.of(Table.DISK, Table.OTHER_DISK);
    private static final List<List<Table>> SHAPES = List.of(ON_DISK, List.of(Table.values()), List.of(Table.MEMORY));
    private static final int WRITERS = 6;

    private final Twinlog db;
    private final Queue<Increment> acknowledged = new ConcurrentLinkedQueue<>();
    private final NavigableSet<Version> diskCommits = new ConcurrentSkipListSet<>();

    /** Returns once a disk commit has been acknowledged. */
    Counters(Context context) {
        for (Table table : Table.values()) {
            TableBuilder builder =
                    table.isOnDisk() ? TableBuilder.diskTable(name(table)) : TableBuilder.memoryTable(name(table));
            context.operator()
                    .root()
                    .tables()
                    .create(builder.key("writer", ColumnType.INT64).column("count", ColumnType.INT64));
        }
        context.operator().addCredential("writer", "write:" + TABLES);
        db = context.operator().connect("writer");
        LongStream.range(0, WRITERS)
                .forEach(writer ->
                        context.loops().repeat(60, () -> Calls.attempt(() -> raise(writer, context.anyOf(SHAPES)))));
        context.stage().await(() -> !diskCommits.isEmpty(), "no counter was raised");
    }

    private void raise(long writer, List<Table> tables) {
        Steps steps = new Steps();
        Map<Table, RowStep> adds = new EnumMap<>(Table.class);
        tables.forEach(table ->
                adds.put(table, steps.add(name(table), Columns.with("writer", writer), "count", Terms.value(1))));
        Result result = db.run(steps);
        adds.forEach((table, add) -> acknowledged.add(new Increment(
                new Counter(table, writer), count(result.row(add).orElse(null)) + 1, stamp(result.version()))));
        if (tables.contains(Table.DISK)) {
            diskCommits.add(result.version());
        }
    }

    /** The versions that writers were told. The set goes on growing. */
    NavigableSet<Version> diskCommits() {
        return diskCommits;
    }

    CounterChecker checker() {
        return new CounterChecker(acknowledged);
    }

    static String name(Table table) {
        return TABLES.replace("*", table.name());
    }

    static Counter counter(Row row) {
        return new Counter(Table.valueOf(row.table().name().substring(TABLES.indexOf('*'))), writer(row));
    }

    static long writer(Row row) {
        return row.getLong("writer");
    }

    static long count(@Nullable Row row) {
        return row == null ? 0 : row.getLong("count");
    }

    static Stamp stamp(Version version) {
        return new Stamp(version.epoch(), version.position());
    }
}
