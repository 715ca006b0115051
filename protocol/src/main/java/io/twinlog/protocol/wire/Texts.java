package io.twinlog.protocol.wire;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Refuses text that Java's lenient conversions would silently change, which could make two keys one. */
public final class Texts {
    private Texts() {}

    /** Throws a {@link Failure} if the text holds half of a surrogate pair. */
    public static void requireWellFormed(String text) {
        for (int i = 0; i < text.length(); i++) {
            if (Character.isSurrogate(text.charAt(i))) {
                if (!StandardCharsets.UTF_8.newEncoder().canEncode(text)) {
                    throw ErrorCode.BAD_REQUEST.failure("a string holds half of a surrogate pair");
                }
                return;
            }
        }
    }

    static void requireWellFormed(Value value) {
        if (value instanceof Value.Text text) {
            requireWellFormed(text.value());
        }
    }

    static void requireUtf8(byte[] array, int start, int end) {
        int highBits = 0;
        for (int at = start; at < end; at++) {
            highBits |= array[at];
        }
        if (highBits < 0) {
            try {
                StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(array, start, end - start));
            } catch (CharacterCodingException e) {
                throw ErrorCode.BAD_REQUEST.failure("a string is not valid UTF-8");
            }
        }
    }
}
