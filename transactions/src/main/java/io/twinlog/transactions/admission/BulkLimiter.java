package io.twinlog.transactions.admission;

import java.util.HashMap;
import java.util.Map;
import java.util.concurrent.TimeUnit;

/**
 * Limits the time that one credential's bulk calls take, on all workers together, while another credential makes small calls.
 * A transaction cannot be cut into slices, and a commit needs a thread several times. Without gaps between the bulk calls, it would wait for
 * one on every worker each time. Safe on any thread. See journal/fair-shares.md.
 */
public final class BulkLimiter {
    /** A run with this much work, counted in rows read, is a bulk call. */
    private static final long BULK_WORK = 250;

    /** They get one such part of the threads' time. The logs, the sockets and the disks then need about as much again for them. */
    private static final int PARTS = 3;

    /** This much that was left unused can be made up for, since a worker wakes late. */
    private static final long BURST_NANOS = TimeUnit.MILLISECONDS.toNanos(2);

    /** A run that took longer than this met a pause of the process. */
    private static final long MOST_NANOS_PER_WORK = 5_000;

    /** What the readers' threads and the collector spend on rows from the disk. */
    private static final long NANOS_PER_FETCHED_BYTE = 4;

    private static final long SHARED_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private static final long NOT_BOOKED = Long.MIN_VALUE;

    private final int threads;

    /** When each credential will have paid for its bulk calls so far. */
    private final Map<String, Long> paidAtNanos = new HashMap<>();

    // Who made the last small call, until when that counts, and until when the last one of any other credential does.
    private String lastSmallCaller = "";
    private long lastUntilNanos = Long.MIN_VALUE;
    private long othersUntilNanos = Long.MIN_VALUE;

    public BulkLimiter(int threads) {
        this.threads = threads;
    }

    public Caller newCaller(String credential) {
        return new Caller(credential);
    }

    private synchronized void noteSmallCall(String credential, long nowNanos) {
        othersUntilNanos = credential.equals(lastSmallCaller) ? othersUntilNanos : lastUntilNanos;
        lastSmallCaller = credential;
        lastUntilNanos = nowNanos + 2 * SHARED_FOR_NANOS;
    }

    private synchronized boolean hasCompany(String credential, long nowNanos) {
        return nowNanos < (credential.equals(lastSmallCaller) ? othersUntilNanos : lastUntilNanos);
    }

    /** Returns when the time that is booked begins. */
    private synchronized long book(String credential, long nanos, long nowNanos) {
        if (!hasCompany(credential, nowNanos)) {
            return nowNanos;
        }
        long earliest = nowNanos - BURST_NANOS;
        paidAtNanos.values().removeIf(at -> at < earliest);
        long start = paidAtNanos.getOrDefault(credential, earliest);
        paidAtNanos.put(credential, start + nanos * PARTS / threads);
        return start;
    }

    /** One session's record. Only its worker uses it. */
    public final class Caller {
        private final String credential;
        private long bulkWork;
        private long bulkFetchedBytes;
        private boolean hasRun;
        private boolean lastWasBulk;
        private long notedUntilNanos;
        private long restsUntilNanos = NOT_BOOKED;
        private long lastNanos;
        private long prepaidNanos;

        private Caller(String credential) {
            this.credential = credential;
            this.notedUntilNanos = credential.equals(FairQueue.OWN_WORK) ? Long.MAX_VALUE : Long.MIN_VALUE;
        }

        public void onRun(long work, long fetchedBytes) {
            hasRun = true;
            lastWasBulk = work >= BULK_WORK;
            bulkWork += lastWasBulk ? work : 0;
            bulkFetchedBytes += lastWasBulk ? fetchedBytes : 0;
        }

        /** A run that only asks for disk rows is short, however large its call. */
        public void onRunThatMissed(long work) {
            if (work >= BULK_WORK) {
                onRun(work, 0);
            }
        }

        public boolean lastWasBulk() {
            return lastWasBulk;
        }

        public boolean mustPayForTurn(long nowNanos) {
            return bulkWork > 0 && isLimited(nowNanos);
        }

        /** @param nanosPerWork in the batch that held the turn */
        public void endTurn(long nanosPerWork, long nowNanos) {
            if (bulkWork > 0) {
                lastNanos = bulkWork * Math.min(nanosPerWork, MOST_NANOS_PER_WORK)
                        + bulkFetchedBytes * NANOS_PER_FETCHED_BYTE;
                if (lastNanos > prepaidNanos) {
                    var _ = book(credential, lastNanos - prepaidNanos, nowNanos - lastNanos);
                }
                prepaidNanos = Math.max(0, prepaidNanos - lastNanos);
            } else if (hasRun && nowNanos >= notedUntilNanos) {
                notedUntilNanos = nowNanos + SHARED_FOR_NANOS;
                noteSmallCall(credential, nowNanos);
            }
            bulkWork = bulkFetchedBytes = 0;
            hasRun = false;
        }

        /** A call that follows a bulk call pays ahead for as much, since many can begin before one has ended. */
        public boolean mayBegin(long nowNanos) {
            if (restsUntilNanos == NOT_BOOKED && lastWasBulk) {
                restsUntilNanos = book(credential, lastNanos, nowNanos);
                prepaidNanos += lastNanos;
            }
            if (rests(nowNanos)) {
                return false;
            }
            restsUntilNanos = NOT_BOOKED;
            return true;
        }

        public boolean isLimited(long nowNanos) {
            return hasCompany(credential, nowNanos);
        }

        public boolean rests(long nowNanos) {
            return nowNanos < restsUntilNanos;
        }
    }
}
