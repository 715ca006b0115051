package io.twinlog.server.transactions;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.server.disk.DiskRows;
import io.twinlog.server.state.MemoryState;
import io.twinlog.server.state.Writes;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings the rows that a batch of programs will need into the processor's cache, all together, before any of them
 * runs. One at a time, each lookup would wait for main memory twice. It changes nothing, so it may guess wrong.
 */
public final class Lookahead {
    public static final int BATCH = 32;

    private final MemoryState state;
    private final DiskRows diskRows;
    private final Frame frame = new Frame();
    private final List<Plan> plans = new ArrayList<>();
    private final List<byte[]> arguments = new ArrayList<>();

    public Lookahead(MemoryState state, DiskRows diskRows) {
        this.state = state;
        this.diskRows = diskRows;
    }

    public void add(PreparedProgram program, byte[] encodedArguments) {
        try {
            Plan plan = program.planFor(state.schema());
            frame.begin(encodedArguments, plan.steps(), "");
            KeyHints hints = plan.hints();
            note(hints.early());
            if (hints.dependent().length > 0) {
                plans.add(plan);
                arguments.add(encodedArguments);
            }
        } catch (Failure | MalformedException _) {
            // The real run reports it.
        }
    }

    public void finish() {
        prefetch();
        for (int i = 0; i < plans.size(); i++) {
            try {
                noteDependent(plans.get(i), arguments.get(i));
            } catch (Failure _) {
                // As above.
            }
        }
        plans.clear();
        arguments.clear();
        prefetch();
    }

    private void prefetch() {
        state.tables().store().prefetch();
        diskRows.prefetch();
    }

    private void noteDependent(Plan plan, byte[] encodedArguments) {
        frame.begin(encodedArguments, plan.steps(), "");
        for (KeyHints.Hint source : plan.hints().sources()) {
            ColumnValue.buildKey(source.key(), frame);
            int valueAt = frame.memory.size();
            var rows = state.tables().table(source.table().id());
            if (rows.get(frame.key.array(), 0, frame.key.size(), frame.memory) == Writes.NONE) {
                return;
            }
            frame.found(source.step(), valueAt);
        }
        note(plan.hints().dependent());
    }

    private void note(KeyHints.Hint[] hints) {
        for (KeyHints.Hint hint : hints) {
            ColumnValue.buildKey(hint.key(), frame);
            if (hint.table().onDisk()) {
                diskRows.willNeed(hint.table().id(), frame.key.array(), frame.key.size());
            } else {
                state.tables().table(hint.table().id()).willNeed(frame.key.array(), 0, frame.key.size());
            }
        }
    }
}
