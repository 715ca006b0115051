package io.twinlog.server.transactions;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.MalformedException;
import io.twinlog.protocol.Request;
import io.twinlog.server.disk.DiskRows;
import io.twinlog.server.state.MemoryState;
import io.twinlog.server.state.Writes;
import java.util.ArrayList;
import java.util.List;

/**
 * Brings the rows that a batch of programs will need into the processor's cache, all together, before any of them
 * runs. One at a time, each lookup would wait for main memory twice. It changes nothing, so it may guess wrong. Each
 * program gets a frame of its own, in which its real run finds the arguments read and the first keys built.
 */
public final class Lookahead {
    public static final int BATCH = 32;

    private static final int MAX_ARGUMENT_BYTES = 4096;

    private final MemoryState state;
    private final DiskRows diskRows;
    private final Frame spare = new Frame();
    private final List<Frame> frames = new ArrayList<>();
    private int staged;
    private int taken;

    /** Keeps the compiler from removing the loads. */
    @SuppressWarnings("UnusedVariable")
    private int checksum;

    public Lookahead(MemoryState state, DiskRows diskRows) {
        this.state = state;
        this.diskRows = diskRows;
    }

    /** The requests themselves were made on another core, so they are fetched first, in a loop that does nothing else. */
    public void begin(List<Request> requests) {
        staged = 0;
        taken = 0;
        int sum = 0;
        for (int i = 0; i < requests.size(); i++) {
            if (requests.get(i) instanceof Request.Call call && call.command() instanceof Command.Run run) {
                byte[] arguments = run.arguments();
                int last = arguments.length - 1;
                sum += run.program().preparedId()
                        + (last < 0 ? 0 : arguments[last / 3] + arguments[last * 2 / 3] + arguments[last]);
            }
        }
        checksum += sum;
    }

    public void add(PreparedProgram program, byte[] arguments) {
        if (arguments.length > MAX_ARGUMENT_BYTES) {
            return;
        }
        if (staged == frames.size()) {
            frames.add(new Frame());
        }
        Frame frame = frames.get(staged);
        try {
            frame.begin(program.planFor(state.schema()), arguments, "");
            note(frame, frame.plan().hints().early());
            staged++;
        } catch (Failure | MalformedException _) {
            // The real run reports it.
            frame.shrinkIfLarge();
        }
    }

    public void finish() {
        prefetch();
        for (int i = 0; i < staged; i++) {
            try {
                noteDependent(frames.get(i));
            } catch (Failure _) {
                // As above.
            }
            frames.get(i).shrinkIfLarge();
        }
        prefetch();
    }

    /** Any frame will do for any run; the one that these arguments were added with just has work done already. */
    public Frame frameFor(byte[] arguments) {
        for (int i = taken; i < staged; i++) {
            if (frames.get(i).hasRead(arguments)) {
                taken = i + 1;
                return frames.get(i);
            }
        }
        return spare;
    }

    private void prefetch() {
        state.tables().store().prefetch();
        diskRows.prefetch();
    }

    private void noteDependent(Frame frame) {
        KeyHints hints = frame.plan().hints();
        for (KeyHints.Hint source : hints.sources()) {
            source.key().build(frame);
            int valueAt = frame.memory.size();
            var rows = state.tables().table(source.table().id());
            if (rows.get(frame.key.array(), 0, frame.key.size(), frame.memory) == Writes.NONE) {
                return;
            }
            frame.found(source.step(), valueAt);
        }
        note(frame, hints.dependent());
    }

    private void note(Frame frame, KeyHints.Hint[] hints) {
        for (KeyHints.Hint hint : hints) {
            hint.key().build(frame);
            if (hint.table().onDisk()) {
                diskRows.willNeed(hint.table().id(), frame.key.array(), frame.key.size());
            } else {
                state.tables().table(hint.table().id()).willNeed(frame.key.array(), 0, frame.key.size());
            }
        }
    }
}
