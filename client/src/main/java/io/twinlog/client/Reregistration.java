package io.twinlog.client;

import java.util.ArrayList;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Runs one claim for each of many items, a window at a time, and gathers those that lost. All on the event thread. */
final class Reregistration<T> {
    /**
     * The number of items in flight. It keeps the lock manager busy, but new admissions do not queue for long behind
     * it.
     */
    private static final int WINDOW = 2048;

    private final Twinlog db;
    private final Prepared claim;
    private final Iterator<T> items;
    private final Function<T, Arguments> arguments;
    private final CompletableFuture<List<T>> outcome;
    private final List<T> lost = new ArrayList<>();
    private @Nullable Throwable failure;
    private int inFlight;

    Reregistration(
            Twinlog db,
            Prepared claim,
            Iterator<T> items,
            Function<T, Arguments> arguments,
            CompletableFuture<List<T>> outcome) {
        this.db = db;
        this.claim = claim;
        this.items = items;
        this.arguments = arguments;
        this.outcome = outcome;
    }

    /** Even a failure waits for the claims in flight, so that none is still on its way when the caller goes on. */
    void advance() {
        try {
            while (failure == null && inFlight < WINDOW && items.hasNext()) {
                T item = items.next();
                db.run(claim, arguments.apply(item), (result, error) -> onAnswer(item, error));
                inFlight++;
            }
        } catch (Throwable e) {
            failure = e;
        }
        if (inFlight == 0 && failure == null) {
            outcome.complete(lost);
        } else if (inFlight == 0) {
            outcome.completeExceptionally(failure);
        }
    }

    private void onAnswer(T item, @Nullable TwinlogException error) {
        inFlight--;
        if (error instanceof TwinlogException.ConditionFailed) {
            lost.add(item);
        } else if (failure == null) {
            failure = error;
        }
        advance();
    }
}
