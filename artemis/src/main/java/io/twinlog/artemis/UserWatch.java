package io.twinlog.artemis;

import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.WatchEvent;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** Tells the logins in use what happens to their users' rows. A look-up cannot tell a new key from a new user of the same name. */
final class UserWatch {
    private final Users users;
    private final LoginsInUse logins;
    private @Nullable Twinlog watched;

    UserWatch(Users users, LoginsInUse logins) {
        this.users = users;
        this.logins = logins;
    }

    /** Watches until the client is closed, unless it already does. Completes after the first try. */
    synchronized CompletableFuture<Boolean> start(Twinlog db) {
        if (db.equals(watched)) {
            return CompletableFuture.completedFuture(true);
        }
        watched = db;
        return watch(db);
    }

    private CompletableFuture<Boolean> watch(Twinlog db) {
        return db.watchAsync(users.table, List.of(), null, event -> {
                    if (event instanceof WatchEvent.Changes batch) {
                        batch.changes().forEach(this::tell);
                        logins.onWatched(batch.through());
                    } else if (event instanceof WatchEvent.Gap gap) {
                        logins.onWatched(gap.resumesAfter());
                    } else if (event instanceof WatchEvent.Reset reset) {
                        logins.onWatched(reset.start());
                    } else if (event instanceof WatchEvent.Ended) {
                        watchLater(db);
                    }
                })
                .handle((watch, error) -> {
                    if (error != null) {
                        watchLater(db);
                    } else {
                        logins.onWatched(watch.start());
                    }
                    return error == null;
                });
    }

    private void watchLater(Twinlog db) {
        CompletableFuture.delayedExecutor(1, TimeUnit.SECONDS).execute(() -> {
            if (!db.isClosed()) {
                var unused = watch(db);
            }
        });
    }

    private void tell(WatchEvent.Change change) {
        for (Login login : logins.ofUser(change.row().getString("name"))) {
            login.follow(user(change.oldRow()), user(change.newRow()), change.version());
        }
    }

    private static Optional<Users.User> user(@Nullable Row row) {
        return Optional.ofNullable(row).map(Users::read);
    }
}
