package io.twinlog.checker.history;

import java.util.ArrayList;
import java.util.List;

/** The record of one run, which began with empty tables. Any thread may add to it, in any order. */
public final class History {
    private final List<Transaction> transactions = new ArrayList<>();
    private final List<Watch> watches = new ArrayList<>();
    private final List<LeaseEvent> leaseEvents = new ArrayList<>();
    private final List<Downtime> downtimes = new ArrayList<>();
    private final List<Seating> seatings = new ArrayList<>();

    public synchronized void add(Transaction transaction) {
        transactions.add(transaction);
    }

    public synchronized void add(Watch watch) {
        watches.add(watch);
    }

    public synchronized void add(LeaseEvent event) {
        leaseEvents.add(event);
    }

    public synchronized void add(Downtime downtime) {
        downtimes.add(downtime);
    }

    /** With no seating on record, no reset has a cause. */
    public synchronized void add(Seating seating) {
        seatings.add(seating);
    }

    public synchronized List<Transaction> transactions() {
        return List.copyOf(transactions);
    }

    public synchronized List<Watch> watches() {
        return List.copyOf(watches);
    }

    public synchronized List<LeaseEvent> leaseEvents() {
        return List.copyOf(leaseEvents);
    }

    public synchronized List<Downtime> downtimes() {
        return List.copyOf(downtimes);
    }

    public synchronized List<Seating> seatings() {
        return List.copyOf(seatings);
    }
}
