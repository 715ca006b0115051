package io.twinlog.protocol.wire;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Value;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.nio.charset.CharacterCodingException;
import java.nio.charset.StandardCharsets;

/** Refuses text that Java's lenient conversions would silently change, which could make two keys one. */
public final class Texts {
    private static final VarHandle WORDS = MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());
    private static final long HIGH_BITS = 0x8080808080808080L;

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

    /** Eight bytes at a time, since every text argument of every call passes here. The last word may overlap. */
    private static boolean isAscii(byte[] array, int start, int end) {
        long bits = 0;
        if (end - start < Long.BYTES) {
            for (int at = start; at < end; at++) {
                bits |= array[at];
            }
        } else {
            for (int at = start; at < end; at += Long.BYTES) {
                bits |= (long) WORDS.get(array, Math.min(at, end - Long.BYTES));
            }
        }
        return (bits & HIGH_BITS) == 0;
    }

    static void requireUtf8(byte[] array, int start, int end) {
        if (!isAscii(array, start, end)) {
            try {
                StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(array, start, end - start));
            } catch (CharacterCodingException e) {
                throw ErrorCode.BAD_REQUEST.failure("a string is not valid UTF-8");
            }
        }
    }
}
