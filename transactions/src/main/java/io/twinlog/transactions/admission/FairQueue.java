package io.twinlog.transactions.admission;

import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.PriorityQueue;
import org.jspecify.annotations.Nullable;

/**
 * Says whose call runs next: the credential for which the least work has been done, and among its callers again the one with the least.
 * So a credential gains nothing by opening more connections. Work is counted and not timed,
 * so a pause of the process changes nothing and the simulator sees the same turns. Idleness earns nothing, so a
 * caller that returns goes first, but only once.
 * See journal/fair-shares.md.
 */
public final class FairQueue<T> {
    /** A credential pays this as each turn begins, since many turns are given out before any has run. */
    private static final long WORK_PER_TURN = 20;

    /** Sweeps and index builds take turns with the credentials under this name, which none can have. */
    public static final String OWN_WORK = "_own";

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

    /** Takes the next caller out of the line. It joins again if it still has calls when its turn is over. */
    public @Nullable T next() {
        if (isEmpty()) {
            return null;
        }
        Credential credential = credentials.next();
        Share share = credential.callers.next();
        credential.work += WORK_PER_TURN;
        credential.rejoin();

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

        Credential(String name) {
            this.name = name;
        }

        void rejoin() {
            if (!callers.waiting.isEmpty()) {
                credentials.join(this);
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
            credential.work += done;
            workDone += done;
        }

        public void close() {
            if (--credential.shares == 0) {
                byName.remove(credential.name);
            }
        }
    }
}
