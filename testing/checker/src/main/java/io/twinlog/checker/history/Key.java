package io.twinlog.checker.history;

import java.util.Locale;

/** A row. Ranges and index reads stay within one bucket. */
public record Key(Space space, int bucket, int slot) {
    @Override
    public int hashCode() {
        // An enum's own hash differs from run to run, and so would the order of the findings.
        return (bucket * 64 + slot) * 3 + space.ordinal();
    }

    @Override
    public boolean equals(Object other) {
        return other instanceof Key key && space == key.space && bucket == key.bucket && slot == key.slot;
    }

    @Override
    public String toString() {
        return space.name().toLowerCase(Locale.ROOT) + "/" + bucket + "/" + slot;
    }
}
