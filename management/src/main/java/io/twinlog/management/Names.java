package io.twinlog.management;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The rules for the names of users, roles and tenants. Each check gives its text back, or throws a {@link Failure}. */
public final class Names {
    private static final int MOST_BYTES = 1024;

    private Names() {}

    public static String check(String text, String what) {
        if (text.isEmpty()) {
            throw ErrorCode.BAD_REQUEST.failure(what + " is empty");
        }
        Failure.checkLimit(text.getBytes(UTF_8).length, MOST_BYTES, "bytes in " + what);
        return text;
    }

    /** For a part of a column that is a list with commas. */
    public static String checkItem(String text, String what) {
        if (check(text, what).contains(",") || !text.strip().equals(text)) {
            throw ErrorCode.BAD_REQUEST.failure(
                    what + " may neither hold a comma nor start or end with a space: " + Failure.quote(text));
        }
        return text;
    }

    /** Null if the field is absent. */
    static @Nullable List<String> itemsIn(Input arguments, String field, String what) {
        Input list = arguments.optional(field);
        return list == null
                ? null
                : list.list(item -> checkItem(item.text(), what)).stream()
                        .distinct()
                        .toList();
    }
}
