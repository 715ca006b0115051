package io.twinlog.registry;

import io.twinlog.client.Lease;
import io.twinlog.client.Twinlog;

/**
 * A stretch of time with one lease and a watch that has missed nothing. A connection that was registered in the present
 * term needs no attention. Terms are compared by identity.
 */
final class Term {
    final Lease lease;
    /** Tied to the lease's epoch. */
    final Twinlog db;

    Term(Twinlog anyEpoch, Lease lease) {
        this.lease = lease;
        this.db = anyEpoch.inEpoch(lease.epoch());
    }
}
