package io.twinlog.server.transactions;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.server.disk.DiskRows;
import io.twinlog.server.memory.MemoryTable;
import io.twinlog.server.memory.Prefetcher;
import io.twinlog.server.memory.RowKey;
import io.twinlog.server.port.Arrival;
import io.twinlog.server.state.MemoryState;
import java.util.Arrays;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Brings the rows that a batch of programs will need into this thread's cache, all together, before any of them runs.
 * One at a time, each lookup would wait for main memory twice. It only reads, and no answer depends on what it finds,
 * so it may run while another thread changes the tables.
 */
public final class Lookahead {
    private static final int TABLES = 16;

    // The tables of this batch. Looking one up each time would fight the running thread for cache lines.
    private final int[] tableIds = new int[TABLES];
    private final @Nullable MemoryTable[] tables = new MemoryTable[TABLES];

    private final Frame frame = new Frame();
    private final Prefetcher prefetcher = new Prefetcher();

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    public void warm(List<Arrival> arrivals, MemoryState state, DiskRows diskRows) {
        load(arrivals);
        Arrays.fill(tableIds, -1);
        try {
            forEachBinding(arrivals, binding -> noteEarly(binding, state, diskRows));
            prefetcher.run();
            forEachBinding(arrivals, binding -> noteDependent(binding, state, diskRows));
            prefetcher.run();
        } catch (RuntimeException _) {
            // A table was read half changed. The runs only take longer.
            prefetcher.forget();
        }
    }

    private static void forEachBinding(List<Arrival> arrivals, Consumer<Binding> action) {
        for (int i = 0; i < arrivals.size(); i++) {
            if (arrivals.get(i) instanceof BoundCall call) {
                action.accept(call.binding());
            }
        }
    }

    /** The calls themselves were made on another core, so they are fetched first, in a loop that does nothing else. */
    private void load(List<Arrival> arrivals) {
        int sum = 0;
        for (int i = 0; i < arrivals.size(); i++) {
            if (arrivals.get(i) instanceof BoundCall call) {
                sum += call.request().command() instanceof Command.Run run ? run.arguments().length : 0;
                for (RowKey key : call.binding().keys()) {
                    sum += key == null ? 0 : key.array().length;
                }
                for (NewRow.Built row : call.binding().rows()) {
                    sum += row == null ? 0 : row.value()[row.value().length / 2];
                }
            }
        }
        checksum += sum;
    }

    private void noteEarly(Binding binding, MemoryState state, DiskRows diskRows) {
        for (KeyHints.Hint hint : binding.plan().hints().early()) {
            note(rowsOf(hint, state, diskRows), binding.keys()[hint.key().memo()]);
        }
    }

    private void noteDependent(Binding binding, MemoryState state, DiskRows diskRows) {
        KeyHints hints = binding.plan().hints();
        if (hints.dependent().length == 0) {
            return;
        }
        frame.begin(binding, "");
        try {
            for (KeyHints.Hint source : hints.sources()) {
                MemoryTable rows = rowsOf(source, state, diskRows);
                RowKey key = source.key().build(frame);
                int valueAt = frame.memory.size();
                if (rows == null || !prefetcher.peek(rows, key, frame.memory)) {
                    return;
                }
                frame.found(source.step(), key, valueAt);
            }
            for (KeyHints.Hint hint : hints.dependent()) {
                note(rowsOf(hint, state, diskRows), hint.key().build(frame));
            }
        } catch (Failure _) {
            // The real run reports it.
        } finally {
            frame.shrinkIfLarge();
        }
    }

    private void note(@Nullable MemoryTable rows, @Nullable RowKey key) {
        if (rows != null && key != null) {
            prefetcher.add(rows, key);
        }
    }

    private @Nullable MemoryTable rowsOf(KeyHints.Hint hint, MemoryState state, DiskRows diskRows) {
        int id = hint.table().id();
        int slot = id % TABLES;
        if (tableIds[slot] != id) {
            tableIds[slot] = id;
            tables[slot] = hint.table().onDisk()
                    ? diskRows.cachedRows(id)
                    : state.tables().find(id);
        }
        return tables[slot];
    }
}
