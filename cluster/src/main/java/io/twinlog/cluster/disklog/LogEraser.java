package io.twinlog.cluster.disklog;

import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.ports.WriteBatch;
import java.time.Duration;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** Takes a dropped table's rows out of the disk log's files, by cutting the log once no seat needs that part of it. */
final class LogEraser {
    static final byte[] DONE = {0};

    /** Drops share a cut for so long, and read replicas then get as long to pass it. */
    private static final long PAUSE = Duration.ofSeconds(30).toNanos();

    private static final long NEVER = Long.MAX_VALUE;

    private final ClusterContext context;
    private final DiskTables tables;
    private final DiskLog log;
    /** The entry up to which it has still to erase, or zero. */
    private long wanted;

    private long lastDropSeen;
    private long dueAt = NEVER;
    private @Nullable LogMark flushed;

    LogEraser(ClusterContext context, DiskTables tables, DiskLog log, boolean holdsDroppedRows) {
        this.context = context;
        this.tables = tables;
        this.log = log;
        if (holdsDroppedRows) {
            want(tables.applied().index());
        }
    }

    private void want(long index) {
        dueAt = wanted == 0 ? context.now() + PAUSE : dueAt;
        wanted = Math.max(wanted, index);
    }

    void onApplied() {
        if (tables.lastDrop() > lastDropSeen) {
            lastDropSeen = tables.lastDrop();
            if (wanted == 0) {
                store(new WriteBatch().put(LogKeys.HOLDS_DROPPED_ROWS, new byte[] {1}));
            }
            want(lastDropSeen);
        }
    }

    /** @param isPassed whether every seat has that entry for good */
    void review(LongPredicate isPassed) {
        LogMark mark = flushed;
        if (context.now() < dueAt) {
            return;
        } else if (mark == null) {
            dueAt = NEVER;
            tables.flush(upTo -> {
                flushed = upTo;
                dueAt = context.now() + PAUSE;
            });
        } else if (isPassed.test(mark.index())) {
            dueAt = NEVER;
            log.eraseThrough(mark, isErased -> {
                if (isErased) {
                    onErased(mark.index());
                } else {
                    dueAt = context.now() + PAUSE;
                }
            });
        }
    }

    private void onErased(long index) {
        flushed = null;
        if (index >= wanted) {
            wanted = 0;
            store(new WriteBatch().put(LogKeys.HOLDS_DROPPED_ROWS, DONE));
        } else {
            dueAt = context.now() + PAUSE;
        }
    }

    private void store(WriteBatch batch) {
        context.ports.logStore().write(batch, false, () -> {});
    }
}
