package io.twinlog.faults.stage;

import io.twinlog.client.Columns;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ColumnType;
import java.time.Duration;
import java.util.List;
import java.util.OptionalLong;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;

/** Small writes to tables of their own, which tell whether the cluster commits. */
final class Probe {
    static final String MEMORY = "probe_memory";
    static final String DISK = "probe_disk";
    static final List<String> BOTH = List.of(MEMORY, DISK);

    private static final int FLOOD_ROW_BYTES = 256 << 10;

    private final Twinlog client;
    private long lastKey;

    Probe(Twinlog client) {
        this.client = client;
        for (TableBuilder table : List.of(TableBuilder.memoryTable(MEMORY), TableBuilder.diskTable(DISK))) {
            client.tables()
                    .create(table.key("key", ColumnType.INT64)
                            .column("text", ColumnType.STRING)
                            .column("filler", ColumnType.BYTES));
        }
    }

    /** A key on which no earlier call can still hold a lock. */
    Columns newKey() {
        return Columns.with("key", ++lastKey);
    }

    /** The epoch in which a write to these tables committed, or empty if none was acknowledged in time. */
    OptionalLong write(List<String> tables, Duration limit) {
        long deadline = System.nanoTime() + limit.toNanos();
        for (long left = limit.toNanos(); left > 0; left = deadline - System.nanoTime()) {
            Steps steps = new Steps();
            Columns key = newKey();
            tables.forEach(table -> steps.put(table, key));
            try {
                return OptionalLong.of(
                        client.withTimeout(Duration.ofNanos(left)).run(steps).epoch());
            } catch (TwinlogException.Refused | TwinlogException.Erased | TwinlogException.UnknownOutcome _) {
                // The next try has the rest of the time.
            }
        }
        return OptionalLong.empty();
    }

    void flood(String table, Supplier<Columns> keys, long bytes, RandomGenerator random) {
        byte[] filler = new byte[FLOOD_ROW_BYTES];
        for (long sent = 0; sent < bytes; sent += filler.length) {
            random.nextBytes(filler);
            Steps steps = new Steps();
            steps.put(table, keys.get().and("filler", filler)).quiet();
            client.run(steps);
        }
    }
}
