package io.twinlog.node.leader;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Limits;
import io.twinlog.transactions.admission.Places;
import io.twinlog.transactions.execute.LeaseRow;
import io.twinlog.transactions.state.TableRef;
import java.util.concurrent.TimeUnit;

/** Holds leases to their limit. Whose they are matters only once that is reached, so only then are they counted. */
final class LeasePlaces {
    private static final long RECOUNT_NANOS = TimeUnit.SECONDS.toNanos(1);

    private final EngineContext context;
    private Places places = new Places(Limits.LEASES);
    private long recountAtNanos = Long.MIN_VALUE;

    LeasePlaces(EngineContext context) {
        this.context = context;
    }

    /** Runs at a safepoint. Throws a {@link Failure} if the credential may have no more. */
    void take(String credential) {
        long leases = context.memory().tables().table(TableRef.LEASES.id()).rowCount();
        if (leases < Limits.LEASES) {
            return;
        } else if (context.clock().nowNanos() >= recountAtNanos) {
            recountAtNanos = context.clock().nowNanos() + RECOUNT_NANOS;
            places = new Places(Limits.LEASES);
            LeaseRow.all(context.memory()).forEach(lease -> places.add(lease.principal(), 1));
        }
        if (!places.hasRoom(credential, 1)) {
            Failure.checkLimit(leases + 1, Limits.LEASES, "leases");
        }
        places.add(credential, 1);
    }
}
