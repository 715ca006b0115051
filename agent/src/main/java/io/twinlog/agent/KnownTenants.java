package io.twinlog.agent;

import io.twinlog.broker.Users;
import io.twinlog.client.Page;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * The tenants that users have. No index has them, so from the first question on it watches the table for new ones, and reads it
 * whole now and then. In an outage the last answer stands.
 */
final class KnownTenants {
    private static final int PAGE_ROWS = 1000;
    private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REST_NANOS_PER_ROW = TimeUnit.MILLISECONDS.toNanos(1);

    private final Supplier<Twinlog> db;
    private final String table;
    private CompletableFuture<Set<String>> reading = CompletableFuture.completedFuture(Set.of());
    private volatile @Nullable Set<String> known;
    private volatile @Nullable Watch watch;
    private volatile boolean hasMissedChanges;
    private volatile long restNanos;
    private volatile long readAtNanos = System.nanoTime() - LEAST_REST_NANOS;

    /** @param table that of the users */
    KnownTenants(Supplier<Twinlog> db, String table) {
        this.db = db;
        this.table = table;
    }

    CompletableFuture<Boolean> includeAny(List<String> names) {
        return names.isEmpty()
                ? CompletableFuture.completedFuture(false)
                : all().thenApply(all -> names.stream().anyMatch(all::contains));
    }

    private synchronized CompletableFuture<Set<String>> all() {
        if (reading.isDone()
                && System.nanoTime() - readAtNanos >= LEAST_REST_NANOS + (hasMissedChanges ? 0 : restNanos)) {
            reading = CompletableFuture.supplyAsync(this::read, Thread.ofVirtual()::start);
        }
        Set<String> last = known;
        return last == null ? reading : CompletableFuture.completedFuture(last);
    }

    private Set<String> read() {
        Set<String> found = ConcurrentHashMap.newKeySet();
        Watch spare = null;
        try {
            hasMissedChanges = false;
            Watch next = db.get().watch(table, List.of(), null, event -> onEvent(event, found));
            spare = next;
            restNanos = REST_NANOS_PER_ROW * scanInto(found);
            known = found;
            spare = watch;
            watch = next;
            return found;
        } catch (RuntimeException failure) {
            hasMissedChanges = true;
            throw failure;
        } finally {
            readAtNanos = System.nanoTime();
            if (spare != null) {
                spare.close();
            }
        }
    }

    /** Returns the number of users. */
    private long scanInto(Set<String> found) {
        long rows = 0;
        for (Scan scan = Scan.of(table).limit(PAGE_ROWS); scan != null; ) {
            Page page = db.get().reads().scan(scan);
            page.rows().forEach(row -> note(row, found));
            rows += page.rows().size();
            scan = page.more() ? page.next(scan) : null;
        }
        return rows;
    }

    private void onEvent(WatchEvent event, Set<String> found) {
        if (event instanceof WatchEvent.Changes changes) {
            changes.changes().forEach(change -> note(change.newRow(), found));
        } else if (!(event instanceof WatchEvent.Reset)) {
            hasMissedChanges = true;
        }
    }

    private static void note(@Nullable Row user, Set<String> found) {
        String tenant = user == null ? null : Users.tenantIn(user);
        if (tenant != null) {
            found.add(tenant);
        }
    }
}
