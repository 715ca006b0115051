package io.twinlog.client;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import java.util.Collections;
import java.util.LinkedHashMap;
import java.util.Map;

/** Column names with values, as a key, a row or a bound: {@code with("id", "dev-1").and("port", 1883)}. Immutable. */
public final class Columns {
    public static final Columns NONE = new Columns(Map.of());

    private final Map<String, Expression> values;

    private Columns(Map<String, Expression> values) {
        this.values = values;
    }

    public static Columns with(String column, Expression value) {
        return NONE.and(column, value);
    }

    public static Columns with(String column, Value value) {
        return NONE.and(column, value);
    }

    public static Columns with(String column, String value) {
        return NONE.and(column, value);
    }

    public static Columns with(String column, byte[] value) {
        return NONE.and(column, value);
    }

    public static Columns with(String column, long value) {
        return NONE.and(column, value);
    }

    public static Columns with(String column, double value) {
        return NONE.and(column, value);
    }

    public static Columns with(String column, boolean value) {
        return NONE.and(column, value);
    }

    public Columns and(String column, Expression value) {
        Columns one = new Columns(Map.of(column, value));
        return values.isEmpty() ? one : and(one);
    }

    public Columns and(String column, Value value) {
        return and(column, new Expression.Literal(value));
    }

    public Columns and(String column, String value) {
        return and(column, Value.of(value));
    }

    public Columns and(String column, byte[] value) {
        return and(column, Value.of(value));
    }

    public Columns and(String column, long value) {
        return and(column, Value.of(value));
    }

    public Columns and(String column, double value) {
        return and(column, Value.of(value));
    }

    public Columns and(String column, boolean value) {
        return and(column, Value.of(value));
    }

    public Columns and(Columns others) {
        Map<String, Expression> joined = new LinkedHashMap<>(values);
        others.values.forEach((column, value) -> {
            if (joined.put(column, value) != null) {
                throw TwinlogException.of(
                        ErrorCode.BAD_REQUEST, "the column " + Failure.quote(column) + " is given twice");
            }
        });
        return new Columns(Collections.unmodifiableMap(joined));
    }

    /** By the columns' names, such as to tell where a {@link Scan} goes on. Do not change it. */
    public Map<String, Expression> values() {
        return values;
    }

    @Override
    public String toString() {
        return values.toString();
    }
}
