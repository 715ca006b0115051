package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.client.Terms.value;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.TableBuilder;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.TableDefinition;
import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Consumer;
import org.HdrHistogram.Recorder;

/** A table with a few counters for each client. No increment may fail, and every value of a counter must be seen once. */
final class Counters {
    private static final int PER_CLIENT = 16;

    final Recorder nanos = new Recorder(2);
    private final Map<Integer, BitSet> seen = new HashMap<>();
    private final AtomicInteger open = new AtomicInteger();
    private final List<Twinlog> clients;
    private final Consumer<String> wrong;
    private final RowStep add;
    private final Prepared program;

    Counters(Twinlog root, TableBuilder builder, List<Twinlog> clients, Consumer<String> wrong) {
        this.clients = clients;
        this.wrong = wrong;
        TableDefinition table = builder.key("id", ColumnType.INT64)
                .column("count", ColumnType.INT64)
                .build();
        root.tables().create(table);
        Steps steps = new Steps();
        add = steps.add(table.name(), with("id", arg(0)), "count", value(1));
        program = steps.prepare();
    }

    /** Waits until the call is due, and counts its time from then. */
    void increment(int client, long dueNanos) {
        while (System.nanoTime() - dueNanos < 0) {
            LockSupport.parkNanos(dueNanos - System.nanoTime());
        }
        int counter = client * PER_CLIENT + ThreadLocalRandom.current().nextInt(PER_CLIENT);
        open.incrementAndGet();
        clients.get(client).run(program, new Arguments().add(counter), (result, error) -> {
            nanos.recordValue(System.nanoTime() - dueNanos);
            if (result == null) {
                wrong.accept("a modest client's call failed: " + error);
            } else {
                see(
                        counter,
                        result.row(add)
                                .map(old -> old.getLong("count"))
                                .orElse(0L)
                                .intValue());
            }
            open.decrementAndGet();
        });
    }

    private synchronized void see(int counter, int count) {
        BitSet counts = seen.computeIfAbsent(counter, _ -> new BitSet());
        if (counts.get(count)) {
            wrong.accept("a counter was at " + count + " twice");
        }
        counts.set(count);
    }

    boolean isIdle() {
        return open.get() == 0;
    }

    synchronized void check() {
        if (seen.values().stream().anyMatch(counts -> counts.cardinality() != counts.length())) {
            wrong.accept("a counter skipped a value");
        }
    }
}
