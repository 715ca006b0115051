package io.twinlog.registry;

import io.twinlog.client.Terms;
import io.twinlog.protocol.program.Expression;

/** What your own steps may use when they run in one of the registry's transactions. */
public final class Claim {
    static final Claim INSTANCE = new Claim();

    /** Every program of a registry starts with the same arguments, in the order of {@link Registration#arguments}. */
    private static final int OWN_ARGUMENTS = 8;

    static final Expression SLOT = Terms.arg(3);

    /** The position that the broker had seen when it sent an admission. When a row is put back, that of its admission. */
    static final Expression SEEN = Terms.arg(4);

    /** A position that the log had not passed when the admission began. Only its later tries have one. */
    static final Expression BEGAN_BY = Terms.arg(5);

    /** The connection's {@link Rank}. It is given only when a row is put back. */
    static final Expression ADMITTED_AT = Terms.arg(5);

    /** Null if the admission has no {@link Claimant}. */
    static final Expression USER = Terms.arg(6);

    /** The connection's {@link Rank} against those of other users. */
    static final Expression USER_RANK = Terms.arg(7);

    private Claim() {}

    /** A string. */
    public Expression clientId() {
        return Terms.arg(0);
    }

    /** A string that no other connection has ever had. */
    public Expression connection() {
        return Terms.arg(1);
    }

    /** The broker's lease. Give it to each memory row that should go when the broker dies. */
    public Expression lease() {
        return Terms.arg(2);
    }

    /** One of the arguments that you pass with the call, counting from zero. Use it in place of {@link Terms#arg}. */
    public Expression arg(int index) {
        if (index < 0) {
            throw new IllegalArgumentException("arguments count from zero, so there is no number " + index);
        }
        return Terms.arg(OWN_ARGUMENTS + index);
    }
}
