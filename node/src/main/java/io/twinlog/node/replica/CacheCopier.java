package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.ports.Clock;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.diskrows.CachedKeys;
import io.twinlog.transactions.diskrows.DiskRows;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.Fetcher;
import java.util.List;
import java.util.concurrent.TimeUnit;

/**
 * Fills an heir's cache of disk rows with those that the lock manager has cached, so that a failover does not send every
 * call to the disk. It asks for their keys a page at a time, and reads the rows that it lacks from its own table store.
 */
final class CacheCopier {
    private static final long PAGE_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(2);
    private static final long LEAST_REST_NANOS = TimeUnit.SECONDS.toNanos(1);
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(5);

    /** After each round it rests this many times as long as the round took. */
    private static final int REST_FACTOR = 4;

    // A round that finds all but one in so many rows cached already is followed by a longer rest.
    private static final int KEYS_PER_LACKING_WHEN_WARM = 100;
    private static final int WARM_REST_FACTOR = 32;
    private static final long LONGEST_WARM_REST_NANOS = TimeUnit.SECONDS.toNanos(30);

    private final Logs logs;
    private final Clock clock;
    private final PeerCalls calls;
    private final DiskRows rows;
    private final Fetcher fetcher;

    private CachedKeys.Cursor cursor = CachedKeys.Cursor.START;
    private String source = "";
    private long roundBeganNanos;
    private long askAtNanos = Long.MIN_VALUE;
    private long questions;
    private long keysInRound;
    private long lackingInRound;

    CacheCopier(Logs logs, Clock clock, PeerCalls calls, DiskRows rows, Fetcher fetcher) {
        this.logs = logs;
        this.clock = clock;
        this.calls = calls;
        this.rows = rows;
        this.fetcher = fetcher;
    }

    /** Runs only on an heir. Returns the nanoseconds until it has more to do. */
    long poll(long nowNanos) {
        String leader = logs.leaderAddress();
        if (leader.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (!leader.equals(source)) {
            // Wait before the first request, because a new lock manager is at its busiest just after it takes over.
            source = leader;
            restUntil(nowNanos + LEAST_REST_NANOS);
        } else if (nowNanos >= askAtNanos) {
            askAtNanos = nowNanos + PATIENCE_NANOS;
            long question = ++questions;
            calls.ask(
                    leader,
                    PeerCalls.Question.CACHED_KEYS,
                    cursor.write(new ByteSink()).toByteArray(),
                    answer -> load(question, CachedKeys.read(answer)));
        }
        return askAtNanos - nowNanos;
    }

    private void load(long question, CachedKeys page) {
        List<FetchRequest> lacking = rows.uncached(page);
        keysInRound += page.keys().size();
        lackingInRound += lacking.size();
        if (lacking.isEmpty()) {
            goOn(question, page);
        } else {
            fetcher.fetch(lacking, () -> question != questions, _ -> goOn(question, page));
        }
    }

    private void goOn(long question, CachedKeys page) {
        if (question != questions) {
            return;
        }
        long now = clock.nowNanos();
        if (page.next() == null) {
            restUntil(now + restAfter(now - roundBeganNanos));
        } else {
            cursor = page.next();
            askAtNanos = now + PAGE_PAUSE_NANOS;
        }
    }

    private long restAfter(long roundNanos) {
        boolean warm = lackingInRound * KEYS_PER_LACKING_WHEN_WARM < keysInRound;
        long warmRest = warm ? Math.min(WARM_REST_FACTOR * roundNanos, LONGEST_WARM_REST_NANOS) : 0;
        return Math.max(Math.max(LEAST_REST_NANOS, REST_FACTOR * roundNanos), warmRest);
    }

    private void restUntil(long nanos) {
        keysInRound = lackingInRound = 0;
        questions++;
        cursor = CachedKeys.Cursor.START;
        roundBeganNanos = askAtNanos = nanos;
    }

    byte[] answerPeer(ByteSource question) {
        return rows.cachedKeys(CachedKeys.Cursor.read(question)).encode();
    }
}
