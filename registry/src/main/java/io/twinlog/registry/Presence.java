package io.twinlog.registry;

import io.twinlog.client.Lease;
import io.twinlog.client.Row;
import io.twinlog.client.StandingLease;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import java.time.Duration;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** A broker's lease and its watch on the takeovers. Whenever either breaks it mends it, and begins a new term. */
final class Presence {
    interface Events {
        void onNewTerm();

        /** The connection was displaced, or another broker asks whether it is live. */
        void onNotice(String connection, boolean isQuestion);

        /** No term will follow. */
        void onEnded(TwinlogException cause);
    }

    private static final int LONGEST_PAUSE = Integer.MAX_VALUE;

    private final Twinlog db;
    private final Programs programs;
    private final String broker;
    private final Events events;
    private volatile @Nullable Term term;
    private @Nullable Watch watch;
    private @Nullable StandingLease leases;
    private boolean closed;

    Presence(Twinlog db, Programs programs, String broker, Events events) {
        this.db = db;
        this.programs = programs;
        this.broker = broker;
        this.events = events;
    }

    /** Completes once the first term has begun. */
    CompletableFuture<Boolean> open(Duration ttl) {
        return startWatch()
                .thenCompose(watching -> db.leases().keepAsync(ttl, this::onLease))
                .thenApply(this::keep)
                .whenComplete((opened, error) -> {
                    if (error != null) {
                        var unused = close();
                    }
                });
    }

    Term term() {
        return Objects.requireNonNull(term);
    }

    private synchronized boolean keep(StandingLease standing) {
        leases = standing;
        if (closed) {
            var unused = standing.closeAsync();
        } else if (term == null) {
            // The first lease ended before its listener could run, and the next is on its way.
            term = new Term(db, standing.current());
        }
        return true;
    }

    private CompletableFuture<Watch> startWatch() {
        return db.tables()
                .createAsync(programs.clientsTable())
                .thenCompose(created -> db.tables().createAsync(programs.noticesTable()))
                .thenCompose(created -> db.watchAsync(programs.notices, List.of(Value.of(broker)), null, this::onEvent))
                .thenApply(this::keep);
    }

    private synchronized Watch keep(Watch started) {
        watch = started;
        if (closed) {
            started.close();
        }
        return started;
    }

    private void onLease(Lease lease) {
        if (db.isClosed()) {
            events.onEnded(TwinlogException.closed());
            return;
        }
        synchronized (this) {
            term = new Term(db, lease);
        }
        events.onNewTerm();
    }

    /** A reset needs nothing here, since it also ends the lease. */
    private void onEvent(WatchEvent event) {
        if (event instanceof WatchEvent.Changes batch) {
            for (WatchEvent.Change change : batch.changes()) {
                Row notice = change.newRow();
                if (notice != null) {
                    events.onNotice(notice.getString("connection"), notice.getBoolean("isQuestion"));
                }
            }
        } else if (event instanceof WatchEvent.Gap) {
            afterMissedNotices();
        } else if (event instanceof WatchEvent.Ended) {
            watchAgain();
        }
    }

    private void afterMissedNotices() {
        synchronized (this) {
            Term ending = term;
            if (ending == null) {
                return;
            }
            term = new Term(db, ending.lease);
        }
        events.onNewTerm();
    }

    private synchronized void watchAgain() {
        if (closed) {
            return;
        }
        var unused = startWatch().whenComplete((started, error) -> {
            if (error == null) {
                db.threads().newListenerQueue().execute(this::afterMissedNotices);
            } else if (TwinlogException.unwrap(error) instanceof TwinlogException failure
                    && !Trouble.passes(failure)
                    && failure.code() != ErrorCode.NO_SUCH_TABLE) {
                events.onEnded(failure);
            } else {
                db.threads().backOff(LONGEST_PAUSE, this::watchAgain);
            }
        });
    }

    /** Ending the lease removes all of the broker's rows. If the cluster cannot be told, the lease runs out by itself. */
    synchronized CompletableFuture<Boolean> close() {
        closed = true;
        if (watch != null) {
            watch.close();
        }
        return leases == null ? CompletableFuture.completedFuture(true) : leases.closeAsync();
    }
}
