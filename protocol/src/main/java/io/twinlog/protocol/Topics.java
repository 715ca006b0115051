package io.twinlog.protocol;

import java.nio.charset.StandardCharsets;
import java.util.Optional;

/** The syntax of topics and topic filters, as in section 4.7 of MQTT 5. */
public final class Topics {
    public static final int MOST_BYTES = 65_535;

    private Topics() {}

    /** What is wrong with a filter's wildcards, as the rest of a sentence about it. */
    public static Optional<String> flawOfWildcards(String filter) {
        byte[] text = filter.getBytes(StandardCharsets.UTF_8);
        return flawOfWildcards(text, 0, text.length, true);
    }

    /** Throws a {@link Failure} that says what is wrong with the text. */
    static void check(byte[] text, int start, int end, boolean isFilter) {
        flawOf(text, start, end, isFilter).ifPresent(flaw -> {
            throw ErrorCode.BAD_REQUEST.failure((isFilter ? "the topic filter " : "the topic ")
                    + Failure.quote(new String(text, start, end - start, StandardCharsets.UTF_8)) + " " + flaw);
        });
    }

    private static Optional<String> flawOf(byte[] text, int start, int end, boolean isFilter) {
        if (start == end) {
            return Optional.of("is empty");
        } else if (end - start > MOST_BYTES) {
            return Optional.of("is longer than " + MOST_BYTES + " bytes");
        }
        for (int at = start; at < end; at++) {
            if (text[at] == 0) {
                return Optional.of("has a null character");
            }
        }
        return flawOfWildcards(text, start, end, isFilter);
    }

    private static Optional<String> flawOfWildcards(byte[] text, int start, int end, boolean isFilter) {
        for (int at = start; at < end; at++) {
            if (text[at] != '+' && text[at] != '#') {
                continue;
            }
            if (!isFilter) {
                return Optional.of("has a + or #, which only a filter may have");
            } else if ((at > start && text[at - 1] != '/') || (at + 1 < end && text[at + 1] != '/')) {
                return Optional.of("has a + or # that is not a whole level");
            } else if (text[at] == '#' && at + 1 < end) {
                return Optional.of("goes on after a #");
            }
        }
        return Optional.empty();
    }
}
