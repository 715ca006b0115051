package io.twinlog.broker.passwords;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;

/** Shares a pool's time equally among the tenants whose checks wait, by the cost of their hashes. Safe on any thread. */
final class FairChecks {
    /** Once the queue is full, a tenant with less than this part of it still gets in, until it is taken twice over. */
    private static final int PARTS = 50;

    /** @param start the work that each tenant will have had when its turn comes */
    private record Check(long start, long number, String tenant, Runnable task) {}

    private static final class Share {
        int waiting;
        long end;
    }

    private final Executor pool;
    private final int mostWaiting;
    private final Map<String, Share> shares = new HashMap<>();
    private final PriorityQueue<Check> queue =
            new PriorityQueue<>(Comparator.comparingLong(Check::start).thenComparingLong(Check::number));
    private long served;
    private long numbered;

    FairChecks(Executor pool, int mostWaiting) {
        this.pool = pool;
        this.mostWaiting = mostWaiting;
    }

    /** Throws a {@link RejectedExecutionException} if there is no room. */
    synchronized void add(String tenant, int cost, Runnable task) {
        Share share = shares.getOrDefault(tenant, new Share());
        if (queue.size() >= (share.waiting < mostWaiting / PARTS ? 2 : 1) * mostWaiting) {
            throw new RejectedExecutionException("too many passwords are waiting to be checked");
        }
        pool.execute(() -> next().run());
        long start = Math.max(served, share.end);
        share.end = start + cost;
        share.waiting++;
        shares.put(tenant, share);
        queue.add(new Check(start, numbered++, tenant, task));
    }

    private synchronized Runnable next() {
        Check check = queue.remove();
        served = check.start;
        shares.computeIfPresent(check.tenant, (same, share) -> --share.waiting == 0 ? null : share);
        return check.task;
    }
}
