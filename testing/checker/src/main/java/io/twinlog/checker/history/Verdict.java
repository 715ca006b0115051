package io.twinlog.checker.history;

/** What a client was told of its request. */
public enum Verdict {
    COMMITTED,
    /** A condition failed. Nothing was written, and what the answer reveals is a read like any other. */
    CONDITION_FAILED,
    /** No part of it took effect, or ever will. */
    NOT_APPLIED,
    /** It may have committed, but only in an epoch before that of the answer. */
    ERASED,
    UNKNOWN;

    /** Whether the client cannot tell if it committed. */
    public boolean inDoubt() {
        return this == ERASED || this == UNKNOWN;
    }

    /** Whether the answer claims to show the store as it was at one moment. */
    public boolean observes() {
        return this == COMMITTED || this == CONDITION_FAILED;
    }
}
