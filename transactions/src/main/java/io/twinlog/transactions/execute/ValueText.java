package io.twinlog.transactions.execute;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Value;
import java.util.Base64;
import java.util.List;

/** Values as a message shows them. */
public final class ValueText {
    private static final int MOST_KEY_CHARS = 100;

    private ValueText() {}

    public static String of(List<Value> values) {
        return String.join(", ", values.stream().map(ValueText::of).toList());
    }

    static String of(Value value) {
        return switch (value) {
            case Value.Null _ -> "null";
            case Value.Text text -> Failure.quote(text.value());
            case Value.Bytes bytes -> Failure.quote(Base64.getEncoder().encodeToString(bytes.value()));
            case Value.Int64 number -> Long.toString(number.value());
            case Value.Float64 number -> Double.toString(number.value());
            case Value.Bool flag -> Boolean.toString(flag.value());
        };
    }

    /** A key as an operator's views show it. Those of the store's own tables can be hashes, and are left out. */
    public static String ofKey(String table, byte[] key) {
        String text = table.startsWith("_") ? "" : of(Keys.decode(key));
        return text.codePointCount(0, text.length()) <= MOST_KEY_CHARS
                ? text
                : text.substring(0, text.offsetByCodePoints(0, MOST_KEY_CHARS)) + "...";
    }
}
