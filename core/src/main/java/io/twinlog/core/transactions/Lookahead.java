package io.twinlog.core.transactions;

import io.twinlog.core.disk.DiskRows;
import io.twinlog.core.memory.RowKey;
import io.twinlog.core.offheap.Touches;
import io.twinlog.core.port.Arrival;
import io.twinlog.core.state.MemoryState;
import io.twinlog.core.state.Writes;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import java.util.List;

/**
 * Brings the rows that a batch of programs will need into the processor's cache, all together, before any of them
 * runs. One at a time, each lookup would wait for main memory twice. It changes nothing, so it may guess wrong.
 */
public final class Lookahead {
    public static final int BATCH = 64;

    private final MemoryState state;
    private final DiskRows diskRows;
    private final Frame frame = new Frame();

    public Lookahead(MemoryState state, DiskRows diskRows) {
        this.state = state;
        this.diskRows = diskRows;
    }

    public void warm(List<Arrival> arrivals) {
        load(arrivals);
        for (int i = 0; i < arrivals.size(); i++) {
            if (arrivals.get(i) instanceof PrebuiltCall call && isCurrent(call.prebuilt())) {
                noteEarly(call.prebuilt());
            }
        }
        prefetch();
        for (int i = 0; i < arrivals.size(); i++) {
            if (arrivals.get(i) instanceof PrebuiltCall call
                    && isCurrent(call.prebuilt())
                    && call.prebuilt().plan().hints().dependent().length > 0) {
                try {
                    noteDependent(call.prebuilt());
                } catch (Failure | MalformedException _) {
                    // The real run reports it.
                }
                frame.shrinkIfLarge();
            }
        }
        prefetch();
    }

    /**
     * The calls themselves were made on another core, so they are fetched first. That takes two rounds, because a branch on
     * something that is still on its way would keep the next call's loads from starting.
     */
    private void load(List<Arrival> arrivals) {
        int sum = 0;
        for (int i = 0; i < arrivals.size(); i++) {
            if (arrivals.get(i) instanceof PrebuiltCall call) {
                Prebuilt prebuilt = call.prebuilt();
                sum += call.request().timeoutMs()
                        + prebuilt.arguments().length
                        + prebuilt.keys().length
                        + prebuilt.rows().length;
            }
        }
        for (int i = 0; i < arrivals.size(); i++) {
            if (arrivals.get(i) instanceof PrebuiltCall call) {
                sum += call.inline() == null ? 0 : (int) call.inline().heapBytes();
                sum += call.request().command() instanceof Command.Run ? 1 : 0;
                for (RowKey key : call.prebuilt().keys()) {
                    sum += key == null ? 0 : key.array()[0];
                }
                for (NewRow.Built row : call.prebuilt().rows()) {
                    sum += row == null ? 0 : row.value()[row.value().length / 2];
                }
            }
        }
        Touches.keep(sum);
    }

    private boolean isCurrent(Prebuilt prebuilt) {
        return prebuilt.plan().isFor(state.schema());
    }

    private void noteEarly(Prebuilt prebuilt) {
        for (KeyHints.Hint hint : prebuilt.plan().hints().early()) {
            RowKey key = prebuilt.keys()[hint.key().memo()];
            if (key != null) {
                note(hint, key);
            }
        }
    }

    private void prefetch() {
        state.tables().store().prefetch();
        diskRows.prefetch();
    }

    private void noteDependent(Prebuilt prebuilt) {
        frame.begin(prebuilt, "");
        KeyHints hints = prebuilt.plan().hints();
        for (KeyHints.Hint source : hints.sources()) {
            RowKey key = source.key().build(frame);
            int valueAt = frame.memory.size();
            if (state.tables().table(source.table().id()).get(key, frame.memory) == Writes.NONE) {
                return;
            }
            frame.found(source.step(), key, valueAt);
        }
        for (KeyHints.Hint hint : hints.dependent()) {
            note(hint, hint.key().build(frame));
        }
    }

    private void note(KeyHints.Hint hint, RowKey key) {
        if (hint.table().onDisk()) {
            diskRows.willNeed(hint.table().id(), key);
        } else {
            state.tables().table(hint.table().id()).willNeed(key);
        }
    }
}
