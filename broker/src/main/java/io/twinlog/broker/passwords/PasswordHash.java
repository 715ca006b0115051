package io.twinlog.broker.passwords;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * A stored password. Its text is {@code pbkdf2-sha256:ROUNDS:SALT:HASH} in hexadecimal, or the same with {@code sha512}. A bare
 * SHA-256 is also read, as one of no rounds, but never made.
 */
public record PasswordHash(int bits, int rounds, String salt, String hash) {
    /** Few enough that a broker can check a whole fleet as fast as it connects. See journal/broker-users.md. */
    public static final int DEFAULT_ROUNDS = 1000;

    public static final int MOST_ROUNDS = 2_000_000;

    private static final int SALT_BYTES = 16;
    private static final byte[] FIRST_BLOCK = {0, 0, 0, 1};
    private static final HexFormat HEX = HexFormat.of();
    private static final Pattern UNSALTED = Pattern.compile("[0-9a-f]{64}");
    private static final Pattern SALTED =
            Pattern.compile("pbkdf2-sha(256|512):([1-9][0-9]{0,6}):((?:[0-9a-f]{2}){4,128}):([0-9a-f]+)");

    public static PasswordHash of(byte[] password, int rounds) {
        byte[] salt = new byte[SALT_BYTES];
        new SecureRandom().nextBytes(salt);
        return new PasswordHash(256, rounds, HEX.formatHex(salt), HEX.formatHex(pbkdf2(256, password, salt, rounds)));
    }

    /** Empty unless the text has one of the forms, in either case. */
    public static Optional<PasswordHash> parse(String given) {
        String text = given.toLowerCase(Locale.ROOT);
        if (UNSALTED.matcher(text).matches()) {
            return Optional.of(new PasswordHash(256, 0, "", text));
        }
        return Optional.of(SALTED.matcher(text))
                .filter(Matcher::matches)
                .map(parts -> new PasswordHash(
                        Integer.parseInt(parts.group(1)),
                        Integer.parseInt(parts.group(2)),
                        parts.group(3),
                        parts.group(4)))
                .filter(read -> read.rounds <= MOST_ROUNDS && read.hash.length() == read.bits / 4);
    }

    public String text() {
        return rounds == 0 ? hash : "pbkdf2-sha" + bits + ":" + rounds + ":" + salt + ":" + hash;
    }

    /** Whether a check takes more than a few milliseconds. */
    public boolean isSlow() {
        return rounds > 10 * DEFAULT_ROUNDS;
    }

    public boolean matches(byte[] password) {
        byte[] given = rounds == 0 ? sha256(password) : pbkdf2(bits, password, HEX.parseHex(salt), rounds);
        return MessageDigest.isEqual(given, HEX.parseHex(hash));
    }

    /** Stands for a password as the key of a map, whose comparisons take a time that could betray it. */
    public static String fingerprint(byte[] password) {
        return HEX.formatHex(sha256(password));
    }

    private static byte[] sha256(byte[] password) {
        try {
            return MessageDigest.getInstance("SHA-256").digest(password);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    /** One block of RFC 8018. The JDK's own takes only text, and an MQTT password is any bytes. */
    private static byte[] pbkdf2(int bits, byte[] password, byte[] salt, int rounds) {
        try {
            Mac mac = Mac.getInstance("HmacSHA" + bits);
            // The JDK takes no empty key, and HMAC pads any with zeros.
            mac.init(new SecretKeySpec(password.length == 0 ? new byte[1] : password, mac.getAlgorithm()));
            mac.update(salt);
            byte[] link = mac.doFinal(FIRST_BLOCK);
            byte[] sum = link.clone();
            for (int round = 1; round < rounds; round++) {
                link = mac.doFinal(link);
                for (int i = 0; i < sum.length; i++) {
                    sum[i] ^= link[i];
                }
            }
            return sum;
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
