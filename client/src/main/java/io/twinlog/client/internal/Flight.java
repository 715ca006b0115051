package io.twinlog.client.internal;

/** A call or a whole transaction. Times are on the clock of {@link Timing}. */
class Flight {
    final long deadline;
    final long timeout;

    /** When it began to wait for room. A transaction's commit does so well after its timeout has begun. */
    long joinedAt;

    long sentAt;

    Flight(Call.Terms terms) {
        this.deadline = terms.deadline();
        this.timeout = terms.timeout();
    }

    /** Whether it would probably be answered too late, if it took as long as the last. One that has hardly waited is always worth trying. */
    final boolean isHopeless(long lastFlight, long now) {
        long needed = Math.max(lastFlight + lastFlight / 4, Math.min(2 * lastFlight, timeout / 2));
        return deadline - now < needed && now - joinedAt > timeout / 8;
    }
}
