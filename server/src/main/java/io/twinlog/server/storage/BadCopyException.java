package io.twinlog.server.storage;

import java.io.IOException;

/** A copy of the tables was damaged before it left its source. The files of the store that took it are sound. */
final class BadCopyException extends IOException {
    private static final long serialVersionUID = 1;

    BadCopyException(DamageException damage) {
        super("the copy of the tables is damaged at its source: " + damage.getMessage(), damage);
    }
}
