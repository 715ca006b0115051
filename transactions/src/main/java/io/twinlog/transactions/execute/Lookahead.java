package io.twinlog.transactions.execute;

import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Failure;
import io.twinlog.storage.memory.MemoryTable;
import io.twinlog.storage.memory.RowKey;
import io.twinlog.storage.memory.TableAccess;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.MemoryTables;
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
                noteAll(frames, false);
                noteAll(frames, true);
            } catch (RuntimeException bug) {
                LOG.error("Loading rows ahead failed unexpectedly, so this worker goes on without it", bug);
                broken = true;
                access.forgetNeeds();
                diskRows.forgetNeeds();
            }
        }
    }

    private void noteAll(CallFrames frames, boolean dependent) {
        for (int i = 0; i < frames.size() && frames.keyBytes.size() < ALLOWANCE; i++) {
            CallFrame frame = frames.get(i);
            Plan plan = frame.plan();
            try {
                if (plan != null && !dependent) {
                    frame.rewind(plan, ALLOWANCE);
                    note(plan.hints().early(), frame);
                    frame.keepKeys();
                } else if (plan != null && plan.hints().sources().length > 0 && findSources(plan, frame)) {
                    note(plan.hints().dependent(), frame);
                }
            } catch (Failure | Suspended _) {
                // The key cannot be built. The real run reports that, if it reaches this step.
            }
        }
        access.prefetch();
        diskRows.prefetch();
    }

    /** Reads the rows that hold further keys. Returns false if there are none. */
    private boolean findSources(Plan plan, CallFrame frame) {
        frame.rewind(plan, ALLOWANCE);
        for (KeyHints.Hint source : plan.hints().sources()) {
            RowKey key = source.key().build(frame);
            int valueAt = frame.memory.size();
            if (access.peek(tables.table(source.table().id()), key, frame.memory) < 0) {
                return false;
            }
            frame.found(source.step(), key, frame.checked(valueAt));
        }
        return true;
    }

    private void note(KeyHints.Hint[] hints, CallFrame frame) {
        for (KeyHints.Hint hint : hints) {
            RowKey key = hint.key().build(frame);
            if (hint.table().onDisk()) {
                diskRows.willNeed(hint.table().id(), key, hint.needsValue());
            } else if (hint.dropsEntries()) {
                access.willWrite(tables.table(hint.table().id()), key, key.array(), 0, MemoryTable.ABSENT);
            } else {
                access.willNeed(tables.table(hint.table().id()), key);
            }
        }
    }
}
