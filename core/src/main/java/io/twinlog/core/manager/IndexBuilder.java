package io.twinlog.core.manager;

import io.twinlog.core.port.NodeLog;
import io.twinlog.core.transactions.IndexBackfill;
import io.twinlog.core.transactions.SchemaChanges;
import io.twinlog.core.worker.OwnCalls;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Fills the indexes that are being built, one at a time and a page at a time. A new lock manager goes on from the last note. */
final class IndexBuilder {
    private static final Logger LOG = NodeLog.of(IndexBuilder.class);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    private final EngineContext context;
    private final OwnCalls ownCalls;
    private final Notes progress;
    private long idleAtRevision = -1;
    private boolean running;
    private long notBeforeNanos;
    private int indexId;
    private byte @Nullable [] after;
    /** Null while pages are left; then empty, or why the build failed. */
    private @Nullable String verdict;

    IndexBuilder(EngineContext context, Sequencer sequencer, OwnCalls ownCalls) {
        this.progress = new Notes(context, sequencer, Notes.Topic.INDEX_BUILD);
        this.context = context;
        this.ownCalls = ownCalls;
    }

    /** The nanoseconds until it has more to do. */
    long waitNanos(long nowNanos) {
        boolean idle = running || context.memory().schema().revision() == idleAtRevision;
        return idle ? Long.MAX_VALUE : Math.max(0, notBeforeNanos - nowNanos);
    }

    void poll(long nowNanos) {
        if (waitNanos(nowNanos) > 0) {
            return;
        }
        Schema schema = context.memory().schema();
        for (Table table : schema.tables()) {
            for (Index index : table.indexes()) {
                if (index.state() == Index.State.BUILDING) {
                    step(table, index);
                    return;
                }
            }
        }
        progress.subjects().forEach(progress::erase);
        idleAtRevision = schema.revision();
    }

    private void step(Table table, Index index) {
        if (index.id() != indexId) {
            LOG.info("Building index {} of table {}", index.definition().name(), table.name());
            indexId = index.id();
            after = progress.read(indexId);
            verdict = null;
        }
        if (after != null) {
            progress.write(indexId, after);
        }
        running = true;
        if (verdict != null) {
            ownCalls.run(SchemaChanges.finishIndex(table.name(), indexId, verdict), this::stepEnded);
            return;
        }
        IndexBackfill page = new IndexBackfill(table.name(), indexId, after);
        ownCalls.run(page, failure -> {
            if (failure.isEmpty()) {
                after = page.next();
                verdict = after == null ? "" : null;
            } else if (!failure.get().code().retryable() || failure.get().code() == ErrorCode.MEMORY_FULL) {
                verdict = failure.get().message();
            }
            stepEnded(failure);
        });
    }

    private void stepEnded(Optional<Reply.Failed> failure) {
        running = false;
        notBeforeNanos = failure.isEmpty() ? 0 : context.clock().nowNanos() + RETRY_NANOS;
    }
}
