package io.twinlog.broker.passwords;

import java.security.MessageDigest;
import java.util.HexFormat;

/** The numbers and hexadecimal bytes in a hash's text. Malformed ones throw {@link IllegalArgumentException}. */
final class HashFields {
    static final HexFormat HEX = HexFormat.of();

    private HashFields() {}

    static void require(boolean wellFormed) {
        if (!wellFormed) {
            throw new IllegalArgumentException("the hash is malformed");
        }
    }

    static int number(String field, int least, int most) {
        int number = Integer.parseInt(field);
        require(number >= least && number <= most && field.equals(Integer.toString(number)));
        return number;
    }

    static String hex(String field, int leastBytes, int mostBytes) {
        requireHex(field, 0, field.length(), leastBytes, mostBytes);
        return field;
    }

    static void requireHex(String text, int from, int to, int leastBytes, int mostBytes) {
        int digits = to - from;
        require(digits % 2 == 0 && digits >= 2 * leastBytes && digits <= 2 * mostBytes);
        for (int i = from; i < to; i++) {
            require(HexFormat.isHexDigit(text.charAt(i)));
        }
    }

    /** Takes the same time wherever they differ. */
    static boolean isEqual(byte[] computed, String stored) {
        return MessageDigest.isEqual(computed, HEX.parseHex(stored));
    }
}
