package io.twinlog.broker;

import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Consumer;

/**
 * Watches a table until its client is closed, and begins again whenever the watch ends.
 *
 * @param onProgress hears that no change up to a version is still to come. It may hear of an earlier version later
 * @param onGap runs when changes may be missing from the last progress to the next. A reset is no gap
 * @param onMissedChanges also runs after each start
 */
record TableWatch(
        Twinlog db,
        String table,
        List<Value> prefix,
        Consumer<WatchEvent.Change> onChange,
        Consumer<Version> onProgress,
        Runnable onGap,
        Runnable onMissedChanges) {
    TableWatch(
            Twinlog db,
            String table,
            List<Value> prefix,
            Consumer<WatchEvent.Change> onChange,
            Runnable onMissedChanges) {
        this(db, table, prefix, onChange, through -> {}, () -> {}, onMissedChanges);
    }

    /** Completes after the first try. */
    CompletableFuture<Boolean> start() {
        return watch(0);
    }

    private CompletableFuture<Boolean> watch(int failures) {
        return db.watchAsync(table, prefix, null, this::onEvent).handle((watch, error) -> {
            if (error != null) {
                watchLater(failures + 1);
            } else {
                Callbacks.run(onMissedChanges);
                onProgress.accept(watch.start());
            }
            return error == null;
        });
    }

    private void onEvent(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            batch.changes().forEach(change -> Callbacks.run(() -> onChange.accept(change)));
            onProgress.accept(batch.through());
        } else {
            Callbacks.run(onMissedChanges);
        }
        if (event instanceof WatchEvent.Gap gap) {
            onGap.run();
            onProgress.accept(gap.resumesAfter());
        } else if (event instanceof WatchEvent.Ended) {
            watchLater(0);
        }
    }

    private void watchLater(int failures) {
        db.threads().backOff(failures, () -> {
            if (!db.isClosed()) {
                onGap.run();
                var unused = watch(failures);
            }
        });
    }
}
