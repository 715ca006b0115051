package io.twinlog.node.leader;

import io.twinlog.node.sessions.OwnCalls;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Index;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.transactions.execute.IndexBackfill;
import io.twinlog.transactions.execute.SchemaChanges;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.Optional;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Fills the indexes that are being built, the oldest first and page by page. A new lock manager goes on from the last note. */
final class IndexBuilder {
    private static final Logger LOG = NodeLog.of(IndexBuilder.class);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(50);

    /** Pages of a disk table are read while earlier ones commit. */
    private static final int DISK_PAGES_AT_ONCE = 8;

    /** A page that is on its way, or has ended before an earlier one. */
    private static final class Page {
        final IndexBackfill backfill;
        boolean ended;
        Optional<Reply.Failed> failure = Optional.empty();

        Page(IndexBackfill backfill) {
            this.backfill = backfill;
        }
    }

    private final Deque<Page> pages = new ArrayDeque<>();
    private final EngineContext context;
    private final OwnCalls ownCalls;
    private final ProgressNotes progress;
    private long idleAtRevision = -1;
    private boolean finishing;
    private boolean noteDue;
    private int pagesAtOnce;
    private long notBeforeNanos;
    private int indexId;
    private byte @Nullable [] after;
    /** Null while pages are left; then empty, or why the build failed. */
    private @Nullable String verdict;

    IndexBuilder(EngineContext context, Sequencer sequencer, OwnCalls ownCalls) {
        this.progress = new ProgressNotes(context, sequencer, ProgressNotes.Topic.INDEX_BUILD);
        this.context = context;
        this.ownCalls = ownCalls;
    }

    /** The nanoseconds until it has more to do. */
    long waitNanos(long nowNanos) {
        boolean idle = finishing || !mayBeginPage() || context.memory().schema().revision() == idleAtRevision;
        return idle ? Long.MAX_VALUE : Math.max(0, notBeforeNanos - nowNanos);
    }

    private boolean mayBeginPage() {
        return pages.isEmpty()
                || (pages.size() < pagesAtOnce
                        && counts(pages.getFirst())
                        && pages.getLast().backfill.next() != null);
    }

    /** A page begins where an early run of the last one ended. If that ran again and ended elsewhere, the page is void. */
    private boolean counts(Page page) {
        return verdict == null && page.backfill.continues(indexId, after);
    }

    void poll(long nowNanos) {
        if (noteDue && after != null) {
            progress.write(indexId, after);
        }
        noteDue = false;
        if (waitNanos(nowNanos) > 0) {
            return;
        }
        Schema schema = context.memory().schema();
        int oldest = schema.tables().stream()
                .flatMap(table -> table.indexes().stream())
                .filter(index -> index.state() == Index.State.BUILDING)
                .mapToInt(Index::id)
                .min()
                .orElse(0);
        for (Table table : schema.tables()) {
            for (Index index : table.indexes()) {
                if (index.id() == oldest) {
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

        if (verdict != null) {
            finishing = true;
            ownCalls.run(SchemaChanges.finishIndex(table.name(), indexId, verdict), failure -> {
                finishing = false;
                pauseAfter(failure);
            });
        } else if (pages.isEmpty()) {
            pagesAtOnce = TableRef.of(table).onDisk() ? DISK_PAGES_AT_ONCE : 1;
            Runnable onRead = pagesAtOnce > 1 ? context.threads()::wakeLoop : () -> {};
            begin(new IndexBackfill(table.name(), indexId, after, onRead, this::readAhead));
        } else if (counts(pages.getFirst())) {
            pages.getLast().backfill.following().ifPresent(this::begin);
        }
    }

    private void readAhead() {
        if (!pages.isEmpty() && mayBeginPage()) {
            pages.getLast().backfill.following().ifPresent(this::begin);
        }
    }

    private void begin(IndexBackfill backfill) {
        Page page = new Page(backfill);
        pages.add(page);
        ownCalls.run(backfill, failure -> {
            page.ended = true;
            page.failure = failure;
            while (!pages.isEmpty() && pages.getFirst().ended) {
                take(pages.removeFirst());
            }
        });
    }

    private void take(Page page) {
        if (!counts(page)) {
            return;
        }
        Optional<Reply.Failed> failure = page.failure;
        if (failure.isEmpty()) {
            after = page.backfill.next();
            noteDue = true;
            verdict = after == null ? "" : null;
        } else if (!failure.get().code().retryable() || failure.get().code() == ErrorCode.MEMORY_FULL) {
            verdict = failure.get().message();
        }
        pauseAfter(failure);
    }

    private void pauseAfter(Optional<Reply.Failed> failure) {
        notBeforeNanos = failure.isEmpty() ? 0 : context.clock().nowNanos() + RETRY_NANOS;
    }
}
