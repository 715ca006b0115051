package io.twinlog.artemis;

import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Tells the logins whose row has changed, or that any may have. */
final class UserWatch {
    private final Users users;
    private final Logins logins;
    private @Nullable Twinlog watched;

    UserWatch(Users users, Logins logins) {
        this.users = users;
        this.logins = logins;
    }

    /** Watches until the client is closed, unless it already does. Completes after the first try. */
    synchronized CompletableFuture<Boolean> start(Twinlog db) {
        if (db.equals(watched)) {
            return CompletableFuture.completedFuture(true);
        }
        watched = db;
        return watch(db, 0);
    }

    private CompletableFuture<Boolean> watch(Twinlog db, int failures) {
        return db.watchAsync(users.table, List.of(), null, event -> {
                    if (event instanceof WatchEvent.Changes batch) {
                        batch.changes()
                                .forEach(change -> logins.onChange(change.row().getString("name")));
                    } else {
                        logins.onMissedChanges();
                    }
                    if (event instanceof WatchEvent.Ended) {
                        watchLater(db, 0);
                    }
                })
                .handle((watch, error) -> {
                    if (error != null) {
                        watchLater(db, failures + 1);
                    } else {
                        logins.onMissedChanges();
                    }
                    return error == null;
                });
    }

    private void watchLater(Twinlog db, int failures) {
        db.threads().backOff(failures, () -> {
            if (!db.isClosed()) {
                var unused = watch(db, failures);
            }
        });
    }
}
