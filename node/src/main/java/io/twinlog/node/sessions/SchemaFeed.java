package io.twinlog.node.sessions;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.SchemaEdit;
import io.twinlog.transactions.admission.MemoryPool;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The committed schema as clients get it: the latest edits for those that are nearly up to date, and all of it for the
 * rest. A session remembers only an edition, so one that falls behind keeps no old table alive. Safe on any thread.
 */
final class SchemaFeed {

    private static final int KEPT_BYTES = 256 << 10;
    private static final int KEPT_EDITS = 256;

    private record Step(SchemaEdition from, SchemaEdition to, SharedFrame frame) {}

    private final MemoryPool pool;
    private final Deque<Step> edits = new ArrayDeque<>();
    private long editBytes;
    private Schema latest = Schema.EMPTY;
    private @Nullable Step whole;

    SchemaFeed(MemoryPool pool) {
        this.pool = pool;
    }

    /** Does nothing unless the schema is newer than any before. */
    synchronized void advanceTo(Schema committed) {
        if (!SchemaEdition.of(latest).precedes(committed)) {
            return;
        }
        Schema shown = committed.withoutRowData();
        SchemaEdit edit = SchemaEdit.between(latest, shown);
        SharedFrame frame = new SharedFrame(new Reply.SchemaEdited(edit), pool);
        edits.add(new Step(SchemaEdition.of(latest), SchemaEdition.of(shown), frame));
        editBytes += frame.bytes.length;
        latest = shown;
        while (editBytes > KEPT_BYTES || edits.size() > KEPT_EDITS) {
            editBytes -= edits.removeFirst().frame.bytes.length;
        }
    }

    /** Whether the frames that lead from this edition to that schema exist already, and so cost no more memory. */
    synchronized boolean has(SchemaEdition from, Schema wanted) {
        return isWhole(wanted) || !editsBetween(from, wanted).isEmpty();
    }

    /** What takes a client from this edition to that schema. */
    synchronized List<SharedFrame> framesBetween(SchemaEdition from, Schema wanted) {
        advanceTo(wanted);
        List<SharedFrame> frames = editsBetween(from, wanted);
        if (!frames.isEmpty()) {
            return frames;
        }
        Step all = whole;
        if (all == null || !isWhole(wanted)) {
            Schema shown = wanted.withoutRowData();
            SharedFrame frame = new SharedFrame(new Reply.SchemaChanged(shown), pool);
            all = new Step(SchemaEdition.NONE, SchemaEdition.of(wanted), frame);
            whole = all;
        }
        return List.of(all.frame);
    }

    private boolean isWhole(Schema wanted) {
        return whole != null && whole.to.equals(SchemaEdition.of(wanted));
    }

    /** Empty if the edits that are kept do not lead there. A new connection begins with the whole schema. */
    private List<SharedFrame> editsBetween(SchemaEdition from, Schema wanted) {
        List<Step> steps = edits.stream()
                .dropWhile(step -> !step.from.equals(from))
                .takeWhile(step -> step.from.precedes(wanted))
                .toList();
        boolean leadThere =
                from.revision() > 0 && !steps.isEmpty() && steps.getLast().to.equals(SchemaEdition.of(wanted));
        return leadThere ? steps.stream().map(Step::frame).toList() : List.of();
    }
}
