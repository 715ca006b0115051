package io.twinlog.transactions.admission;

import io.twinlog.ports.Clock;
import java.util.Comparator;
import java.util.HashMap;
import java.util.Map;
import java.util.NavigableSet;
import java.util.TreeSet;

/**
 * The way into a stage that holds only so much at a time, such as the disk log. It has two rules. A call waits only if it
 * can still be answered by its deadline. And credentials, and then their callers, take turns by the weight that they ask for, so neither many calls nor
 * large ones nor many connections keep another out. Safe on any thread.
 */
public final class AdmissionQueue {
    /** A forecast is trusted to within half of itself. */
    private static final double MARGIN = 1.5;

    private static final int PASSAGES_AVERAGED = 8;

    /** Sweeps must delete rows faster than all credentials together write them. */
    private static final int SHARES_OF_OWN_WORK = 4;

    /** The commit before an urgent one leaves its room to the next in line, so the urgent one needs room beyond the quota. */
    private static final int QUOTAS_IF_URGENT = 2;

    private static final Use NO_USE = new Use();

    private enum State {
        WAITING,
        ADMITTED,
        OUT
    }

    private static final class Use {
        int waitingCallers;
        long admittedWeight;

        /** Where its last urgent call's share of the line ends. */
        long urgentEnd = Long.MIN_VALUE;
    }

    private final Clock clock;
    private final long capacity;
    private final NavigableSet<Pass> waiting =
            new TreeSet<>(Comparator.<Pass>comparingLong(pass -> pass.place).thenComparingLong(pass -> pass.arrival));

    private long arrivals;
    /** The place of the last one admitted. */
    private long front;

    private long waitingWeight;
    private int waitingCallers;

    /** Those that have a call waiting or admitted. */
    private final Map<String, Use> credentials = new HashMap<>();

    private final StageQuota quota;
    private long admittedWeight;
    /** How long the last few stayed once they were admitted. */
    private long passageNanos;

    private boolean open = true;
    private int admittedPasses;
    private long mostPasses = Long.MAX_VALUE;

    /** @param capacity in any unit of weight. What is heavier than that passes alone. */
    public AdmissionQueue(Clock clock, long capacity) {
        this.clock = clock;
        this.capacity = capacity;
        this.quota = new StageQuota(capacity);
    }

    public long capacity() {
        return capacity;
    }

    public Caller newCaller() {
        return new Caller();
    }

    public synchronized long admittedWeight() {
        return admittedWeight;
    }

    public synchronized boolean hasWaiters() {
        return !waiting.isEmpty();
    }

    /** While it is not open, nobody is admitted. */
    public synchronized void setOpen(boolean isOpen) {
        if (open != isOpen) {
            open = isOpen;
            advance(clock.nowNanos());
        }
    }

    /** For a stage that can take only so many calls for now, however light they are. */
    public synchronized void setMostPasses(long passes) {
        boolean more = passes > mostPasses;
        mostPasses = passes;
        if (more) {
            advance(clock.nowNanos());
        }
    }

    private boolean hasRoomFor(Pass pass) {
        long held = pass.caller.use().admittedWeight;
        int quotas = pass.caller.shares * (pass.urgent ? QUOTAS_IF_URGENT : 1);
        return open
                && admittedPasses < mostPasses
                && (admittedWeight == 0 || admittedWeight + pass.weight <= capacity)
                && held + pass.weight <= quotas * Math.max(quota.weight(), pass.weight);
    }

    private boolean isInTime(Pass pass, long waitNanos, long nowNanos) {
        return MARGIN * (double) (waitNanos + passageNanos) < (double) pass.deadlineNanos - (double) nowNanos;
    }

    /** Whether its credential's calls inside the stage make even a pass that need not wait too late. */
    private boolean isBloatedFor(Pass pass, long nowNanos) {
        return pass.caller.use().admittedWeight > Math.max(1, capacity / 4) && !isInTime(pass, 0, nowNanos);
    }

    private void advance(long nowNanos) {
        while (!waiting.isEmpty() && hasRoomFor(waiting.getFirst())) {
            Pass next = waiting.getFirst();
            next.setWaiting(false);
            // With nobody else in line, a call is admitted whatever the forecast says. That delays no one, and corrects
            // a forecast that has become too gloomy.
            if ((admittedWeight == 0 && waiting.isEmpty()) || isInTime(next, 0, nowNanos)) {
                next.admit(nowNanos);
            }
            next.onTurn.run();
        }
    }

    /** One caller's record in the line. */
    public final class Caller {
        /** Where its last call's share of the line ends. */
        private long end;

        private long waitingWeight;

        private String credential = "";
        private int shares = 1;

        private Caller() {}

        /** Call this before it first joins. */
        public void belongTo(String name) {
            credential = name;
            shares = name.equals(FairQueue.OWN_WORK) ? SHARES_OF_OWN_WORK : 1;
        }

        public boolean isWaiting() {
            synchronized (AdmissionQueue.this) {
                return waitingWeight > 0;
            }
        }

        private void addWaiting(long weight) {
            int callers = Long.signum(waitingWeight + weight) - Long.signum(waitingWeight);
            waitingWeight += weight;
            AdmissionQueue.this.waitingWeight += weight;
            if (callers != 0) {
                waitingCallers += callers;
                addUse(callers, 0);
            }
        }

        private Use use() {
            return credentials.getOrDefault(credential, NO_USE);
        }

        private void addUse(int callers, long admitted) {
            Use use = credentials.computeIfAbsent(credential, _ -> new Use());
            use.waitingCallers += callers;
            use.admittedWeight += admitted;
            admittedWeight += admitted;
            if (use.waitingCallers == 0 && use.admittedWeight == 0) {
                credentials.remove(credential);
            }
        }

        /**
         * Estimates the wait of this caller's next call. Its own calls come first, and as much again of each other
         * caller's.
         */
        private long forecastNanos() {
            double ahead =
                    Math.min((double) AdmissionQueue.this.waitingWeight, (double) waitingWeight * waitingCallers);
            return (long) ((double) passageNanos * ahead / (double) capacity);
        }

        /**
         * Gives a pass that is admitted at once, or waits, or neither if it would come too late.
         *
         * @param onTurn is run on any thread when a pass that waited is admitted, or has become too late. It must not block.
         */
        public Pass join(long weight, long deadlineNanos, Runnable onTurn) {
            return join(weight, false, deadlineNanos, onTurn);
        }

        /**
         * Urgent calls can only pass one after another, and so must not each wait for the whole line. A credential's urgent calls
         * have turns of their own, and may save up as many as fill the stage.
         */
        public Pass join(long weight, boolean urgent, long deadlineNanos, Runnable onTurn) {
            long now = clock.nowNanos();
            synchronized (AdmissionQueue.this) {
                quota.onAsked(credential, now);
                long place = urgent ? Math.max(front - capacity, use().urgentEnd) : Math.max(front, end);
                Pass pass = new Pass(this, weight, place, urgent, deadlineNanos, onTurn);
                if (isBloatedFor(pass, now)) {
                    return pass;
                } else if (hasRoomFor(pass) && (waiting.isEmpty() || place < waiting.getFirst().place)) {
                    pass.admit(now);
                } else if (urgent || waitingWeight == 0 || isInTime(pass, forecastNanos(), now)) {
                    pass.setWaiting(true);
                } else {
                    return pass;
                }
                if (urgent) {
                    use().urgentEnd = place + Math.ceilDiv(weight, shares);
                } else {
                    end = place + Math.ceilDiv(weight * Math.max(1, use().waitingCallers), shares);
                }
                return pass;
            }
        }
    }

    /** One call's place in the line, and then in the stage. */
    public final class Pass {
        private final Caller caller;
        private final long weight;
        private final long place;
        private final boolean urgent;
        private final long arrival = ++arrivals;

        private final long deadlineNanos;
        private final Runnable onTurn;
        private long admittedNanos;
        private volatile State state = State.OUT;

        private Pass(Caller caller, long weight, long place, boolean urgent, long deadlineNanos, Runnable onTurn) {
            this.caller = caller;
            this.weight = weight;
            this.place = place;
            this.urgent = urgent;
            this.deadlineNanos = deadlineNanos;
            this.onTurn = onTurn;
        }

        private void setWaiting(boolean waits) {
            var _ = waits ? waiting.add(this) : waiting.remove(this);
            state = waits ? State.WAITING : State.OUT;
            caller.addWaiting(waits ? weight : -weight);
        }

        private void admit(long nowNanos) {
            front = Math.max(front, place);
            caller.addUse(0, weight);
            admittedPasses++;
            admittedNanos = nowNanos;
            state = State.ADMITTED;
        }

        public long weight() {
            return weight;
        }

        public boolean isAdmitted() {
            return state == State.ADMITTED;
        }

        /** Whether it has left, or was found to be too late. */
        public boolean isOut() {
            synchronized (AdmissionQueue.this) {
                return state == State.OUT;
            }
        }

        /** Gives up the place, wherever it is. */
        public void leave() {
            leave(true);
        }

        /** The same for a call that has not gone through the stage, so that its stay says nothing of how long that takes. */
        public void withdraw() {
            leave(false);
        }

        private void leave(boolean timed) {
            long now = clock.nowNanos();
            synchronized (AdmissionQueue.this) {
                if (state == State.ADMITTED) {
                    caller.addUse(0, -weight);
                    admittedPasses--;
                    if (timed) {
                        quota.onPassed(weight, now - admittedNanos);
                        passageNanos += (now - admittedNanos - passageNanos) / PASSAGES_AVERAGED;
                    }
                } else if (state == State.WAITING) {
                    setWaiting(false);
                }
                state = State.OUT;
                advance(now);
            }
        }
    }
}
