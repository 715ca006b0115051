package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.sum;
import static io.twinlog.client.Terms.value;

import io.twinlog.bench.load.TableLoader;
import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RangeStep;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.TableDefinition;
import java.util.List;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BiPredicate;
import java.util.function.Consumer;

/** Clients that keep many calls of one kind open, and make another as soon as one ends. */
final class Flood {
    private static final String MEMORY = "flood_memory";
    private static final String DISK = "flood_disk";
    private static final int ROWS = 200_000;
    private static final int FILLER_BYTES = 100;

    enum Kind {
        CALLS("Calls", MEMORY, 1, 2_000),
        SCANS("Scans", MEMORY, 2_000, 16),
        COUNTS("Counts", MEMORY, 50_000, 4),
        BULK_WRITES("BulkWrites", MEMORY, 1_000, 8),
        DISK_WRITES("DiskWrites", DISK, 100, 32),
        DISK_COUNTS("DiskCounts", DISK, 5_000, 4);

        final String label;
        private final String table;
        private final int rows;
        private final int openPerClient;

        Kind(String label, String table, int rows, int openPerClient) {
            this.label = label;
            this.table = table;
            this.rows = rows;
            this.openPerClient = openPerClient;
        }
    }

    final LongAdder answered = new LongAdder();
    private final Kind kind;
    private final Consumer<String> wrong;
    private final Prepared program;

    /** Judges an answer, given the first key of its call. */
    private final BiPredicate<Result, Long> isRight;

    private final AtomicInteger open = new AtomicInteger();
    private volatile boolean stopped;

    Flood(Kind kind, List<Twinlog> clients, Consumer<String> wrong) {
        this.kind = kind;
        this.wrong = wrong;
        Steps steps = new Steps();
        Scan range = Scan.of(kind.table).from(with("id", arg(0))).to(with("id", sum(arg(0), value(kind.rows))));
        isRight = switch (kind) {
            case SCANS -> {
                RangeStep scan = steps.scan(range.limit(kind.rows));
                yield (result, _) -> result.page(scan).rows().size() == kind.rows;
            }
            case COUNTS, DISK_COUNTS -> {
                RangeStep count = steps.count(range);
                yield (result, _) -> result.count(count) == kind.rows;
            }
            case CALLS, BULK_WRITES, DISK_WRITES -> {
                RowStep first = put(steps, 0);
                for (int row = 1; row < kind.rows; row++) {
                    put(steps, row).quiet();
                }
                yield (result, key) -> result.row(first)
                        .filter(old -> old.getLong("id") == key)
                        .isPresent();
            }
        };
        program = steps.prepare();
        for (int call = 0; call < kind.openPerClient * clients.size(); call++) {
            open.incrementAndGet();
            call(clients.get(call % clients.size()));
        }
    }

    static void createTables(Twinlog db) {
        for (TableBuilder builder : List.of(memoryTable(MEMORY), diskTable(DISK))) {
            TableDefinition table = builder.key("id", ColumnType.INT64)
                    .column("filler", ColumnType.BYTES)
                    .build();
            db.tables().create(table);
            new TableLoader(db, _ -> {})
                    .fill(
                            table,
                            0,
                            ROWS,
                            FILLER_BYTES,
                            null,
                            (row, id) -> row.add(id).add(filler()));
        }
    }

    private static byte[] filler() {
        byte[] filler = new byte[FILLER_BYTES];
        ThreadLocalRandom.current().nextBytes(filler);
        return filler;
    }

    private RowStep put(Steps steps, int offset) {
        return steps.put(kind.table, with("id", sum(arg(0), value(offset))).and("filler", arg(1)));
    }

    private void call(Twinlog db) {
        if (stopped) {
            open.decrementAndGet();
            return;
        }
        long key = ThreadLocalRandom.current().nextLong(ROWS - kind.rows);
        db.run(program, new Arguments().add(key).add(filler()), (result, _) -> {
            if (result != null) {
                answered.increment();
                if (!isRight.test(result, key)) {
                    wrong.accept("a flood of " + kind + " got a wrong answer at key " + key);
                }
            }
            call(db);
        });
    }

    void stop() {
        stopped = true;
    }

    boolean isOver() {
        return open.get() == 0;
    }
}
