package io.twinlog.client.core;

/** A call or a whole transaction, as a {@link Window} sees it. Times are on the clock of {@link Timing}. */
class Flight {
    final long deadline;
    final long timeout;

    /** When it began to wait for room. A transaction's commit does so well after its timeout has begun. */
    long joinedAt;

    // What the window noted when it was last sent.
    long ordinal;
    long sentAt;
    long ranBefore;
    boolean sentAlone;

    Flight(Call.Terms terms) {
        this.deadline = terms.deadline();
        this.timeout = terms.timeout();
    }
}
