package io.twinlog.transactions.execute;

import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Failure;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.MemoryTables;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/**
 * Brings the rows that a batch of programs will need into the processor's cache, all together, before any of them runs.
 * One at a time, each lookup would wait for main memory twice. It changes nothing and keeps no latch, so it may guess
 * wrong. The keys that it builds from the arguments are kept for the runs.
 */
public final class Lookahead {
    private static final Logger LOG = NodeLog.of(Lookahead.class);

    /** Building a key ahead may use this many bytes, and so may all such keys, so a wasted guess is cheap. */
    private static final long ALLOWANCE = 64 << 10;

    private final MemoryTables tables;
    private final TableAccess access;
    private final DiskRows.Reader diskRows;
    private boolean broken;

    public Lookahead(MemoryState state, TableAccess access, DiskRows.Reader diskRows) {
        this.tables = state.tables();
        this.access = access;
        this.diskRows = diskRows;
    }

    public void warm(CallFrames frames) {
        // Loading ahead pays only when the cache misses of several calls can overlap.
        if (frames.size() > 1 && !broken) {
            try {
                for (int i = 0; i < frames.planCount(); i++) {
                    noteEarly(frames, frames.lastOfPlan(i));
                }
                prefetch();
                for (int i = 0; i < frames.planCount(); i++) {
                    noteDependent(frames, frames.lastOfPlan(i));
                }
                prefetch();
            } catch (RuntimeException bug) {
                LOG.error("Loading rows ahead failed unexpectedly, so this worker goes on without it", bug);
                broken = true;
                access.forgetNeeds();
                diskRows.forgetNeeds();
            }
        }
    }

    private void prefetch() {
        access.prefetch();
        diskRows.prefetch();
    }

    /** One key of all the calls with one plan at a time, so that each turn of the loop takes the same branches. */
    private void noteEarly(CallFrames frames, CallFrame last) {
        try {
            for (KeyHints.Hint hint : hintsOf(last).early()) {
                MemoryTable rows = rowsOf(hint);
                CompiledKey key = hint.key();
                int argument = key.textArgument();
                int tag = key.columns()[0].tag;
                for (CallFrame frame = last; frame != null && hasRoom(frames); frame = frame.earlierOfPlan) {
                    RowKey quick = frame.earlyKey(key.memo(), argument, tag, key.hasher());
                    note(hint, rows, quick != null ? quick : buildEarly(key, frame));
                }
            }
        } catch (Failure | Suspended _) {
            // A key cannot be built. The real run reports that, if it reaches this step.
        }
    }

    private static RowKey buildEarly(CompiledKey key, CallFrame frame) {
        frame.rewind(ALLOWANCE);
        RowKey built = key.build(frame);
        frame.keepKeys();
        return built;
    }

    private void noteDependent(CallFrames frames, CallFrame last) {
        KeyHints hints = hintsOf(last);
        for (CallFrame frame = last;
                frame != null && hints.sources().length > 0 && hasRoom(frames);
                frame = frame.earlierOfPlan) {
            try {
                if (findSources(hints, frame)) {
                    for (KeyHints.Hint hint : hints.dependent()) {
                        note(hint, rowsOf(hint), hint.key().build(frame));
                    }
                }
            } catch (Failure | Suspended _) {
                // As above.
            }
        }
    }

    private static boolean hasRoom(CallFrames frames) {
        return frames.keyBytes.size() < ALLOWANCE;
    }

    private static KeyHints hintsOf(CallFrame frame) {
        return Objects.requireNonNull(frame.plan()).hints();
    }

    /** Null for a disk table. */
    private @Nullable MemoryTable rowsOf(KeyHints.Hint hint) {
        return hint.table().onDisk() ? null : tables.table(hint.table().id());
    }

    /** Reads the rows that hold further keys. Returns false if there are none. */
    private boolean findSources(KeyHints hints, CallFrame frame) {
        frame.rewind(ALLOWANCE);
        for (KeyHints.Hint source : hints.sources()) {
            RowKey key = source.key().build(frame);
            int valueAt = frame.memory.size();
            if (access.peek(tables.table(source.table().id()), key, frame.memory) < 0) {
                return false;
            }
            frame.found(source.step(), key, frame.checked(valueAt));
        }
        return true;
    }

    private void note(KeyHints.Hint hint, @Nullable MemoryTable rows, RowKey key) {
        if (rows == null) {
            diskRows.willNeed(hint.table().id(), key, hint.needsValue());
        } else if (hint.dropsEntries()) {
            access.willWrite(rows, key, key.array(), 0, MemoryTable.ABSENT);
        } else {
            access.willNeed(rows, key);
        }
    }
}
