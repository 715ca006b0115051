package io.twinlog.protocol;

import java.util.Locale;

/** What a column holds. The ordinal is part of the disk and wire formats. */
public enum ColumnType {
    STRING,
    BYTES,
    INT64,
    DOUBLE,
    BOOL;

    /** The first byte of an encoded value of this type. Zero stands for null. */
    public int tag() {
        return ordinal() + 1;
    }

    /** The name that users write: {@code string}, {@code int64}. */
    public String label() {
        return name().toLowerCase(Locale.ROOT);
    }

    /** An int64 is accepted for a double. Any other value stays as it is. */
    Value widen(Value value) {
        return this == DOUBLE && value instanceof Value.Int64 whole ? Value.of((double) whole.value()) : value;
    }
}
