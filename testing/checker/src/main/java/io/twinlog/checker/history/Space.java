package io.twinlog.checker.history;

/** A table whose rows are lists. */
public enum Space {
    MEMORY,
    /** A memory table that is hashed, not ordered. */
    HASHED,
    DISK;

    public boolean survivesReset() {
        return this == DISK;
    }
}
