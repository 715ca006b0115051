package io.twinlog.server.json;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Value;
import java.util.Arrays;
import java.util.Base64;
import org.jspecify.annotations.Nullable;

/** Reads single strings, numbers and words out of a JSON text. All but the plainest go through the ordinary parser. */
final class Scalars {
    /** Any number this long fits an int64. */
    private static final int MOST_DIGITS = 18;

    private static final byte[] TRUE = "true".getBytes(ISO_8859_1);
    private static final byte[] FALSE = "false".getBytes(ISO_8859_1);
    private static final byte[] NULL = "null".getBytes(ISO_8859_1);

    private Scalars() {}

    /** Where the scalar that starts here ends, or -1 if none does. It may yet prove malformed when it is read. */
    static int end(byte[] text, int start) {
        int at = start;
        if (at < text.length && text[at] == '"') {
            for (at++; at < text.length && text[at] != '"'; at++) {
                at += text[at] == '\\' ? 1 : 0;
                if (at == text.length || (text[at] >= 0 && text[at] < ' ')) {
                    return -1;
                }
            }
            return at < text.length ? at + 1 : -1;
        }
        while (at < text.length && isInWord(text[at])) {
            at++;
        }
        return at > start ? at : -1;
    }

    private static boolean isInWord(byte next) {
        return (next >= '0' && next <= '9')
                || (next >= 'a' && next <= 'z')
                || next == '-'
                || next == '.'
                || next == '+'
                || next == 'E';
    }

    /** Throws a {@link io.twinlog.protocol.Failure}, which names no place, if it is not a value of this kind. */
    static Value read(byte[] text, int start, int end, Literal.Kind kind) {
        Value plain =
                text[start] == '"' ? plainString(text, start + 1, end - 1, kind) : plainWord(text, start, end, kind);
        return plain != null ? plain : kind.read(Json.parse(Arrays.copyOfRange(text, start, end)));
    }

    private static @Nullable Value plainString(byte[] text, int start, int end, Literal.Kind kind) {
        for (int at = start; at < end; at++) {
            if (text[at] < 0 || text[at] == '\\') {
                return null;
            }
        }
        if (kind.type() == ColumnType.BYTES) {
            try {
                return Value.of(Base64.getDecoder().decode(Arrays.copyOfRange(text, start, end)));
            } catch (IllegalArgumentException notBase64) {
                return null;
            }
        }
        String ascii = new String(text, start, end - start, ISO_8859_1);
        if (kind.isLease()) {
            return LeaseId.parse(ascii).toValue();
        }
        return kind.type() == ColumnType.STRING ? Value.of(ascii) : null;
    }

    private static @Nullable Value plainWord(byte[] text, int start, int end, Literal.Kind kind) {
        if (!kind.isLease() && is(NULL, text, start, end)) {
            return Value.NULL;
        } else if (kind.type() == ColumnType.BOOL && (is(TRUE, text, start, end) || is(FALSE, text, start, end))) {
            return Value.of(text[start] == 't');
        } else if (kind.type() != ColumnType.INT64
                || end - start > MOST_DIGITS
                || (text[start] == '0' && end > start + 1)) {
            return null;
        }
        long number = 0;
        for (int at = start; at < end; at++) {
            if (text[at] < '0' || text[at] > '9') {
                return null;
            }
            number = 10 * number + (text[at] - '0');
        }
        return Value.of(number);
    }

    private static boolean is(byte[] word, byte[] text, int start, int end) {
        return Arrays.equals(word, 0, word.length, text, start, end);
    }
}
