package io.twinlog.transactions.execute;

import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import java.util.Base64;
import java.util.List;

/** Values as a message shows them. */
public final class ValueText {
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
}
