package io.twinlog.checker.features;

import io.twinlog.checker.history.Stamp;

/** A counter rose by one, to this count. */
public record Increment(Counter counter, long count, Stamp stamp) {
    /** Each writer has a counter in each table. A transaction raises both of its disk counters or neither. */
    public record Counter(Table table, long writer) {}

    public enum Table {
        DISK,
        OTHER_DISK,
        MEMORY;

        public boolean isOnDisk() {
            return this != MEMORY;
        }
    }
}
