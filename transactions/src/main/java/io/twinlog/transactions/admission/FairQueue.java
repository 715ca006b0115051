package io.twinlog.transactions.admission;

import io.twinlog.ports.Clock;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.PriorityQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * Says whose call runs next: the credential for which the least work has been done, and among its callers again the one with the least.
 * So a credential gains nothing by opening more connections. Work is counted and not timed,
 * so a pause of the process changes nothing and the simulator sees the same turns. Idleness earns nothing, so a
 * caller that returns goes first, but only once.
 *
 * <p>A transaction cannot be cut into slices, and another's commit needs the thread several times. So after a long run a credential
 * rests for a moment, if others are using this queue. See journal/fair-shares.md.
 */
public final class FairQueue<T> {
    /** A credential pays this as each turn begins, since many turns are given out before any has run. */
    private static final long WORK_PER_TURN = 20;

    /** Sweeps and index builds take turns with the credentials under this name, which none can have. */
    public static final String OWN_WORK = "_own";

    private static final long LONG_RUN_WORK = 12_000;

    /** About half of what the work took. */
    private static final long REST_NANOS_PER_WORK = 50;

    private static final long SHARED_FOR_NANOS = TimeUnit.MILLISECONDS.toNanos(100);

    private final List<Credential> resting = new ArrayList<>();
    private @Nullable Credential lastServed;
    private long batchBeganNanos;
    private long batches;
    private long sharedUntilNanos = Long.MIN_VALUE;
    private final Level<Credential> credentials = new Level<>();
    private final Map<String, Credential> byName = new HashMap<>();

    private long workDone;

    public long workDone() {
        return workDone;
    }

    public Share newShare(T caller) {
        return new Share(caller);
    }

    public boolean isEmpty() {
        return credentials.waiting.isEmpty();
    }

    /** Call this before the turns of each batch. In a queue that has no batches, nobody rests. */
    public void beginBatch(long nowNanos) {
        batchBeganNanos = nowNanos;
        batches++;
    }

    /** Call this when no batch is running. Returns the nanoseconds until a caller can have a turn. */
    public long waitNanos(Clock clock) {
        long wait = Long.MAX_VALUE;
        for (int i = resting.size() - 1; i >= 0; i--) {
            Credential credential = resting.get(i);
            long now = clock.nowNanos();
            credential.restsUntilNanos =
                    Math.min(credential.restsUntilNanos, now + REST_NANOS_PER_WORK * credential.workInBatch);
            if (now < credential.restsUntilNanos) {
                wait = Math.min(wait, credential.restsUntilNanos - now);
            } else {
                resting.remove(i).rests = false;
                credential.rejoin();
            }
        }
        return isEmpty() ? wait : 0;
    }

    /** Takes the next caller out of the line. It joins again if it still has calls when its turn is over. */
    public @Nullable T next() {
        if (isEmpty()) {
            return null;
        }
        Credential credential = credentials.next();
        Share share = credential.callers.next();
        credential.work += WORK_PER_TURN;
        credential.rejoin();
        if (!credential.equals(lastServed) && !credential.name.equals(OWN_WORK)) {
            sharedUntilNanos = lastServed == null ? sharedUntilNanos : batchBeganNanos + SHARED_FOR_NANOS;
            lastServed = credential;
        }
        return share.caller;
    }

    private Credential retain(String name) {
        Credential credential = byName.computeIfAbsent(name, Credential::new);
        credential.shares++;
        return credential;
    }

    private static class Account {
        long work;
        long place;
        long arrival;
        boolean waits;
    }

    private static final class Level<A extends Account> {
        final PriorityQueue<A> waiting = new PriorityQueue<>(
                Comparator.<A>comparingLong(account -> account.place).thenComparingLong(account -> account.arrival));

        /** The place of the last one served. */
        private long front;

        private long arrivals;

        void join(A account) {
            if (!account.waits) {
                account.waits = true;
                account.place = account.work = Math.max(account.work, front);
                account.arrival = ++arrivals;
                waiting.add(account);
            }
        }

        /** One that was charged while it waited moves back when it reaches the front. */
        A next() {
            while (true) {
                A first = waiting.remove();
                first.waits = false;
                if (first.place == first.work) {
                    front = first.place;
                    return first;
                }
                join(first);
            }
        }
    }

    private final class Credential extends Account {
        final String name;
        final Level<Share> callers = new Level<>();
        int shares;
        long batch;
        long workInBatch;
        boolean rests;
        long restsUntilNanos;

        Credential(String name) {
            this.name = name;
        }

        void rejoin() {
            if (!rests && !callers.waiting.isEmpty()) {
                credentials.join(this);
            }
        }

        void charge(long done) {
            work += done;
            workInBatch = done + (batch == batches ? workInBatch : 0);
            batch = batches;
            if (batches > 0 && workInBatch >= LONG_RUN_WORK && batchBeganNanos < sharedUntilNanos && !rests) {
                rests = true;
                restsUntilNanos = Long.MAX_VALUE;
                resting.add(this);
                credentials.waiting.remove(this);
                waits = false;
            }
        }
    }

    /** One caller's record of work. It belongs to the credential with no name until it is given another. */
    public final class Share extends Account {
        private final T caller;
        private Credential credential = retain("");

        private Share(T caller) {
            this.caller = caller;
        }

        /** Call this before it first joins. */
        public void belongTo(String name) {
            close();
            credential = retain(name);
        }

        /** Does nothing if it is in line already. */
        public void join() {
            credential.callers.join(this);
            credential.rejoin();
        }

        public void charge(long done) {
            work += done;
            credential.charge(done);
            workDone += done;
        }

        public void close() {
            if (--credential.shares == 0) {
                byName.remove(credential.name);
            }
        }
    }
}
