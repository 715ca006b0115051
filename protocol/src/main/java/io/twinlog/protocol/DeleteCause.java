package io.twinlog.protocol;

import java.util.Locale;

/** Why a watched row went. The ordinal is part of the wire format: add new causes at the end. */
public enum DeleteCause {
    /** The row had a lease, and the watch came from a node of release 0.2.0, which does not name causes. */
    UNKNOWN,
    /** A transaction deleted it. */
    DELETE,
    /** Its lease ended. */
    LEASE,
    /** Its time to live ran out. */
    EXPIRY;

    /** The name in JSON: {@code lease}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }
}
