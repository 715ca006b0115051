package io.twinlog.client.internal;

import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import org.jspecify.annotations.Nullable;

/** Ends the calls whose answers met a full heap after they had been taken out of flight. Adding one takes no memory. */
final class DroppedAnswers {
    private final Catalog catalog;
    private @Nullable Call first;

    DroppedAnswers(Catalog catalog) {
        this.catalog = catalog;
    }

    void add(@Nullable Call call, Reply answer, Schema served) {
        if (call == null) {
            return;
        } else if (call.droppedAnswer == null) {
            call.nextDropped = first;
            first = call;
        }
        call.droppedAnswer = answer;
        call.droppedUnder = served;
    }

    void tick(long now) {
        Call kept = null;
        for (Call call = first; call != null; call = call.nextDropped) {
            if (!end(call, now)) {
                kept = call;
                continue;
            } else if (kept == null) {
                first = call.nextDropped;
            } else {
                kept.nextDropped = call.nextDropped;
            }
            call.droppedAnswer = null;
        }
    }

    private boolean end(Call call, long now) {
        if (call.droppedAnswer instanceof Reply.Done done) {
            call.done(done, call.namesOf(done, call.droppedUnder, catalog));
        } else if (call.droppedAnswer instanceof Reply.Failed failed
                && !failed.code().retryable()) {
            call.failed(failed);
        } else if (now > call.deadline + Timing.TICK_IDLE) {
            // It may have been sent again, and then it has ended by now.
            call.abandon(true, "its answer was lost for lack of memory");
        } else {
            return false;
        }
        return true;
    }
}
