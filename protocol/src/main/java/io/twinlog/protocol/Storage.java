package io.twinlog.protocol;

/** Where a table's rows live. */
public enum Storage {
    MEMORY,
    DISK
}
