package io.twinlog.core.worker;

import io.twinlog.core.callers.Pool;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed schema as clients get it: the latest edits for those that are nearly up to date, and all of it for the
 * rest. A session remembers only a revision, so one that falls behind keeps no old table alive. Safe on any thread.
 */
final class SchemaFeed {

    private static final int KEPT_BYTES = 256 << 10;
    private static final int KEPT_EDITS = 256;

    private record Step(long fromRevision, long revision, SharedFrame frame) {}

    private final Pool pool;
    private final Deque<Step> edits = new ArrayDeque<>();
    private long editBytes;
    private Schema latest = Schema.EMPTY;
    private @Nullable Step whole;

    SchemaFeed(Pool pool) {
        this.pool = pool;
    }

    /** Does nothing unless the schema is newer than any before. */
    synchronized void advanceTo(Schema committed) {
        if (committed.revision() <= latest.revision()) {
            return;
        }
        Schema shown = committed.withoutRowData();
        SharedFrame frame = new SharedFrame(new Reply.SchemaEdited(SchemaEdit.between(latest, shown)), pool);
        edits.add(new Step(latest.revision(), shown.revision(), frame));
        editBytes += frame.bytes.length;
        latest = shown;
        while (editBytes > KEPT_BYTES || edits.size() > KEPT_EDITS) {
            editBytes -= edits.removeFirst().frame.bytes.length;
        }
    }

    /** Whether the frames that lead from this revision to that schema exist already, and so cost no more memory. */
    synchronized boolean has(long revision, Schema wanted) {
        return isWhole(wanted) || !editsBetween(revision, wanted).isEmpty();
    }

    /** What takes a client from this revision to that schema. */
    synchronized List<SharedFrame> framesBetween(long revision, Schema wanted) {
        advanceTo(wanted);
        List<SharedFrame> frames = editsBetween(revision, wanted);
        if (!frames.isEmpty()) {
            return frames;
        }
        Step all = whole;
        if (all == null || !isWhole(wanted)) {
            SharedFrame frame = new SharedFrame(new Reply.SchemaChanged(wanted.withoutRowData()), pool);
            all = new Step(0, wanted.revision(), frame);
            whole = all;
        }
        return List.of(all.frame);
    }

    private boolean isWhole(Schema wanted) {
        return whole != null && whole.revision == wanted.revision();
    }

    /** Empty if the edits that are kept do not lead there. A new connection begins with the whole schema. */
    private List<SharedFrame> editsBetween(long revision, Schema wanted) {
        List<Step> steps = edits.stream()
                .filter(step -> step.fromRevision >= revision && step.revision <= wanted.revision())
                .toList();
        boolean leadThere = revision > 0
                && !steps.isEmpty()
                && steps.getFirst().fromRevision == revision
                && steps.getLast().revision == wanted.revision();
        return leadThere ? steps.stream().map(Step::frame).toList() : List.of();
    }
}
