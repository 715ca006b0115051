package io.twinlog.protocol;

import java.util.Arrays;
import java.util.HexFormat;
import org.jspecify.annotations.Nullable;

/** One column's value, or null. */
public sealed interface Value {
    Value NULL = new Null();

    record Null() implements Value {}

    record Text(String value) implements Value {}

    /** It keeps a copy of the array, which the caller may then use again. */
    record Bytes(byte[] value) implements Value {
        public Bytes {
            value = value.clone();
        }

        @Override
        public boolean equals(@Nullable Object other) {
            return other instanceof Bytes bytes && Arrays.equals(value, bytes.value);
        }

        @Override
        public int hashCode() {
            return Arrays.hashCode(value);
        }

        @Override
        public String toString() {
            return "Bytes[" + HexFormat.of().formatHex(value) + "]";
        }
    }

    record Int64(long value) implements Value {}

    record Float64(double value) implements Value {}

    record Bool(boolean value) implements Value {}

    static Value of(String value) {
        return new Text(value);
    }

    static Value of(byte[] value) {
        return new Bytes(value);
    }

    static Value of(long value) {
        return new Int64(value);
    }

    static Value of(double value) {
        return new Float64(value);
    }

    static Value of(boolean value) {
        return new Bool(value);
    }
}
