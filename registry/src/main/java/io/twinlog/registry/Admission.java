package io.twinlog.registry;

import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.protocol.Version;
import java.util.Optional;

/** The transaction that gave a client ID to a connection. */
public final class Admission {
    private final Registration registration;
    private final Result result;
    private final RowStep claim;

    Admission(Registration registration, Result result, RowStep claim) {
        this.registration = registration;
        this.result = result;
        this.claim = claim;
    }

    /** Keep this for as long as the connection is open, and then release it. */
    public Registration registration() {
        return registration;
    }

    /** Of two admissions of a client ID, the later has the higher {@linkplain Version#fencingToken fencing token}. */
    public Version version() {
        return result.version();
    }

    /** The connection that had the ID until now. Its broker is being told. */
    public Optional<Owner> displaced() {
        return result.row(claim).map(Owner::of);
    }

    /** The result of the admission's transaction, with those of your own steps. */
    public Result result() {
        return result;
    }
}
