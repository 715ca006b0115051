package io.twinlog.faults.recorders;

import io.twinlog.checker.features.Increment;
import io.twinlog.checker.features.Increment.Counter;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.history.Stamp;
import io.twinlog.client.Columns;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Terms;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Version;
import java.util.Collection;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.ConcurrentSkipListSet;
import java.util.function.LongSupplier;
import java.util.stream.Collectors;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;

/** Writers that raise counters in disk, memory and mixed transactions, for watches, mirrors and backups to be compared with. */
final class Counters {
    static final String TABLES = "counters_*";
    static final List<Table> ON_DISK = List.of(Table.DISK, Table.OTHER_DISK);
    private static final List<List<Table>> SHAPES = List.of(ON_DISK, List.of(Table.values()), List.of(Table.MEMORY));
    static final int WRITERS = 6;

    private final Twinlog db;
    private final LongSupplier clock;
    private final Queue<Increment> acknowledged = new ConcurrentLinkedQueue<>();
    private final NavigableSet<Version> diskCommits = new ConcurrentSkipListSet<>();
    private final NavigableMap<Long, Version> byTime =
            new ConcurrentSkipListMap<>(Map.of(Long.MIN_VALUE, Version.ZERO));

    /** Returns once a disk commit has been acknowledged. */
    Counters(Context context) {
        clock = context::now;
        for (Table table : Table.values()) {
            create(
                    context.operator().root(),
                    table.isOnDisk() ? TableBuilder.diskTable(name(table)) : TableBuilder.memoryTable(name(table)));
        }
        context.operator().addCredential("writer", "write:" + TABLES);
        db = context.operator().connect("writer");
        LongStream.range(0, WRITERS)
                .forEach(writer ->
                        context.loops().repeat(60, () -> Calls.attempt(() -> write(writer, context.anyOf(SHAPES)))));
        context.stage().await(() -> !diskCommits.isEmpty(), "no counter was raised");
    }

    private void write(long writer, List<Table> tables) {
        Steps steps = new Steps();
        Map<Table, RowStep> adds = new EnumMap<>(Table.class);
        tables.forEach(table -> adds.put(table, raise(steps, name(table), writer)));
        Result result = db.run(steps);
        adds.forEach((table, add) -> acknowledged.add(new Increment(
                new Counter(table, writer), count(result.row(add).orElse(null)) + 1, stamp(result.version()))));
        byTime.put(clock.getAsLong(), result.version());
        if (tables.contains(Table.DISK)) {
            diskCommits.add(result.version());
        }
    }

    /** The versions that writers were told. The set goes on growing. */
    NavigableSet<Version> diskCommits() {
        return diskCommits;
    }

    Collection<Increment> acknowledged() {
        return acknowledged;
    }

    /** The version that was acknowledged last before that time. */
    Stamp acknowledgedBy(long time) {
        return stamp(byTime.floorEntry(time).getValue());
    }

    static void create(Twinlog db, TableBuilder table) {
        db.tables().create(table.key("writer", ColumnType.INT64).column("count", ColumnType.INT64));
    }

    static RowStep raise(Steps steps, String table, long writer) {
        return steps.add(table, Columns.with("writer", writer), "count", Terms.value(1));
    }

    /** Each writer's count. */
    static Map<Long, Long> read(Twinlog db, String table) {
        return db.reads().list(Scan.of(table)).collect(Collectors.toMap(Counters::writer, Counters::count));
    }

    static String name(Table table) {
        return TABLES.replace("*", table.name());
    }

    static Counter counter(Row row) {
        return new Counter(Table.valueOf(row.table().name().substring(TABLES.indexOf('*'))), writer(row));
    }

    private static long writer(Row row) {
        return row.getLong("writer");
    }

    static long count(@Nullable Row row) {
        return row == null ? 0 : row.getLong("count");
    }

    static Stamp stamp(Version version) {
        return new Stamp(version.epoch(), version.position());
    }
}
