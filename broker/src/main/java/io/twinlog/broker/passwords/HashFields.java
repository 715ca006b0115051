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
        require(field.length() % 2 == 0 && field.length() >= 2 * leastBytes && field.length() <= 2 * mostBytes);
        for (int i = 0; i < field.length(); i++) {
            require(HexFormat.isHexDigit(field.charAt(i)));
        }
        return field;
    }

    /** Takes the same time wherever they differ. */
    static boolean isEqual(byte[] computed, String stored) {
        return MessageDigest.isEqual(computed, HEX.parseHex(stored));
    }
}
