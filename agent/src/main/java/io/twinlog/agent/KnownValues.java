package io.twinlog.agent;

import io.twinlog.client.Page;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.function.Function;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * The values of some kind that a table's rows have. No index has them, so from the first question on it watches the table for new
 * ones, and reads it whole now and then. In an outage the last answer stands.
 */
final class KnownValues {
    private static final int PAGE_ROWS = 1000;
    private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long REST_NANOS_PER_ROW = TimeUnit.MILLISECONDS.toNanos(1);

    private final Supplier<Twinlog> db;
    private final String table;
    private final Function<Row, Stream<String>> valuesIn;
    private CompletableFuture<Set<String>> reading = CompletableFuture.completedFuture(Set.of());
    private CompletableFuture<?> upkeep = CompletableFuture.completedFuture(true);
    private final AtomicLong growths = new AtomicLong();
    private final Set<String> dropped = new HashSet<>();
    private volatile @Nullable Set<String> known;
    private volatile @Nullable Watch watch;
    private volatile boolean hasMissedChanges;
    private volatile long restNanos;
    private volatile long readAtNanos = System.nanoTime() - LEAST_REST_NANOS;

    KnownValues(Supplier<Twinlog> db, String table, Function<Row, Stream<String>> valuesIn) {
        this.db = db;
        this.table = table;
        this.valuesIn = valuesIn;
    }

    /** It waits only until the table has been read once. */
    synchronized CompletableFuture<Set<String>> all() {
        if (upkeep.isDone()) {
            readIfDue();
            upkeep = CompletableFuture.runAsync(this::keepUp, Thread.ofVirtual()::start);
        }
        Set<String> last = known;
        return last == null ? reading : CompletableFuture.completedFuture(last);
    }

    /** It rises after {@link #all} has got a new value. */
    long growths() {
        return growths.get();
    }

    /** Those that {@link #all} has lost since the last call, though it may have them again. */
    synchronized Set<String> takeDropped() {
        Set<String> taken = Set.copyOf(dropped);
        dropped.clear();
        return taken;
    }

    private synchronized void replaceKnown(Set<String> found) {
        Set<String> former = known;
        known = found;
        if (former != null) {
            former.stream().filter(value -> !found.contains(value)).forEach(dropped::add);
            if (!former.containsAll(found)) {
                growths.incrementAndGet();
            }
        }
    }

    private void keepUp() {
        while (!db.get().isClosed()) {
            readIfDue();
            LockSupport.parkNanos(LEAST_REST_NANOS);
        }
    }

    private synchronized void readIfDue() {
        if (reading.isDone()
                && System.nanoTime() - readAtNanos >= LEAST_REST_NANOS + (hasMissedChanges ? 0 : restNanos)) {
            reading = CompletableFuture.supplyAsync(this::read, Thread.ofVirtual()::start);
        }
    }

    private Set<String> read() {
        Set<String> found = ConcurrentHashMap.newKeySet();
        Watch spare = null;
        try {
            hasMissedChanges = false;
            Watch next = db.get().watch(table, List.of(), null, event -> onEvent(event, found));
            spare = next;
            restNanos = REST_NANOS_PER_ROW * scanInto(found);
            replaceKnown(found);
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

    /** Returns the number of rows. */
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
            int size = found.size();
            changes.changes().forEach(change -> note(change.newRow(), found));
            if (found.size() > size) {
                growths.incrementAndGet();
            }
        } else if (!(event instanceof WatchEvent.Reset)) {
            hasMissedChanges = true;
        }
    }

    private void note(@Nullable Row row, Set<String> found) {
        Stream.ofNullable(row).flatMap(valuesIn).forEach(found::add);
    }
}
