package io.twinlog.protocol;

import java.util.Locale;

/** Why a watched row went. The ordinal is part of the wire format: add new causes at the end. */
public enum DeleteCause {
    /** No node sends this. It holds the first number of the wire format. */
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
