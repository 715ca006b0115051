package io.twinlog.core.transactions;

/** Unwinds a run that cannot go on yet. The workspace knows why. */
public final class Suspended extends RuntimeException {
    private static final long serialVersionUID = 1;

    Suspended() {
        super(null, null, false, false);
    }
}
