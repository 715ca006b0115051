package io.twinlog.node.leader;

import io.twinlog.ports.Clock;
import io.twinlog.transactions.execute.MemoryQuota;
import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import org.agrona.collections.Long2ObjectHashMap;

/**
 * Shares out the room for the results of disk commits, from a commit's last run until its outcome is dropped. A dead client
 * keeps its part for minutes, so no client may take what the others need. Safe on any thread.
 */
final class OutcomeQuota {
    /** Results up to this size may take so much more, whoever's they are, since a busy client has many. */
    private static final int SMALL_RESULT_BYTES = 1024;

    private static final long SMALL_RESULTS_BYTES = 8 << 20;

    /** What a node keeps for an outcome beside its result. */
    private static final int OUTCOME_BYTES = 128;

    /** A live client confirms at once, so one that has confirmed nothing for this long is not waited for. */
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(1);

    private static final long RECOUNT_NANOS = PATIENCE_NANOS / 10;

    private static final class Share {
        final String credential;
        long held;

        /** The part of it whose commits are published, which only the client can free. */
        long owed;

        /** When it began to owe, or last freed some. */
        long owingSinceNanos;

        Share(String credential) {
            this.credential = credential;
        }

        long overdue(long nowNanos) {
            return nowNanos - owingSinceNanos > PATIENCE_NANOS ? owed : 0;
        }
    }

    private static final Share NOTHING = new Share("");

    private final Clock clock;
    private final long capacity;
    private final Long2ObjectHashMap<Share> byClient = new Long2ObjectHashMap<>();
    private final Map<String, Long> byCredential = new HashMap<>();
    private long total;
    private long totalOverdue;
    private long nextCountNanos = Long.MIN_VALUE;

    OutcomeQuota(Clock clock, long capacity) {
        this.clock = clock;
        this.capacity = capacity;
    }

    synchronized boolean admits(long clientId, String credential, int resultBytes) {
        return fits(resultBytes, byClient.getOrDefault(clientId, NOTHING).held, total)
                || MemoryQuota.isWithinReserve(
                        byCredential.getOrDefault(credential, 0L), weightOf(resultBytes), total, capacity);
    }

    /** Whether it would admit the result once the commits on their way have ended, and live clients have confirmed. */
    synchronized boolean willAdmit(long clientId, int resultBytes) {
        long now = clock.nowNanos();
        if (now >= nextCountNanos) {
            nextCountNanos = now + RECOUNT_NANOS;
            totalOverdue = 0;
            byClient.values().forEach(share -> totalOverdue += share.overdue(now));
        }
        return fits(resultBytes, byClient.getOrDefault(clientId, NOTHING).overdue(now), totalOverdue);
    }

    private boolean fits(int resultBytes, long held, long heldByAll) {
        return heldByAll <= (resultBytes <= SMALL_RESULT_BYTES ? capacity + SMALL_RESULTS_BYTES : capacity / 2)
                || MemoryQuota.isWithinShare(held, weightOf(resultBytes), heldByAll, capacity);
    }

    private static long weightOf(int resultBytes) {
        return (long) OUTCOME_BYTES + resultBytes;
    }

    synchronized void take(long clientId, String credential, int resultBytes) {
        count(byClient.computeIfAbsent(clientId, (long _) -> new Share(credential)), weightOf(resultBytes));
    }

    private void count(Share share, long bytes) {
        share.held += bytes;
        total += bytes;
        byCredential.merge(share.credential, bytes, (before, more) -> before + more == 0 ? null : before + more);
    }

    /** Does nothing for the store's own work, which takes no room. */
    synchronized void onPublished(long clientId, int resultBytes) {
        Share share = byClient.get(clientId);
        if (share != null) {
            share.owingSinceNanos = share.owed == 0 ? clock.nowNanos() : share.owingSinceNanos;
            share.owed += weightOf(resultBytes);
        }
    }

    synchronized void giveBack(long clientId, int resultBytes) {
        Share share = byClient.computeIfAbsent(clientId, (long _) -> new Share(""));
        count(share, -weightOf(resultBytes));
        share.owed -= weightOf(resultBytes);
        share.owingSinceNanos = clock.nowNanos();
        if (share.held == 0) {
            byClient.remove(clientId);
        }
    }
}
