package io.twinlog.broker.passwords;

import java.security.SecureRandom;
import java.util.HexFormat;
import java.util.Locale;
import java.util.Optional;

/** A stored password. docs/users.md lists the forms of its text, none of which has a comma. */
public sealed interface PasswordHash permits DigestHash, Pbkdf2Hash, BcryptHash, Argon2Hash {
    /** Few enough that a broker can check a whole fleet as fast as it connects. See journal/broker-users.md. */
    int DEFAULT_ROUNDS = 1000;

    int MOST_ROUNDS = 2_000_000;

    /** PBKDF2 with a new salt. With no rounds it is one salted SHA-256, which is fit only for a long random key. */
    static PasswordHash of(byte[] password, int rounds) {
        byte[] salt = new byte[16];
        new SecureRandom().nextBytes(salt);
        return of(password, salt, rounds);
    }

    /** @param salt 4 to 128 bytes that no other user has */
    static PasswordHash of(byte[] password, byte[] salt, int rounds) {
        if (rounds < 0 || rounds > MOST_ROUNDS) {
            throw new IllegalArgumentException("the rounds must be from 0 to " + MOST_ROUNDS + ", not " + rounds);
        }
        return rounds == 0 ? DigestHash.of(password, salt) : Pbkdf2Hash.of(password, salt, rounds);
    }

    /** Empty unless the text has one of the forms, and its cost is within that form's limit. */
    static Optional<PasswordHash> parse(String text) {
        String lower = text.toLowerCase(Locale.ROOT);
        try {
            if (text.startsWith("$")) {
                return Optional.of(new BcryptHash(text));
            } else if (lower.startsWith(Pbkdf2Hash.PREFIX)) {
                return Optional.of(Pbkdf2Hash.parse(lower.split(":", -1)));
            } else if (lower.startsWith(Argon2Hash.NAME + ":")) {
                return Optional.of(Argon2Hash.parse(lower.split(":", -1)));
            }
            return Optional.of(DigestHash.parse(lower));
        } catch (IllegalArgumentException malformed) {
            return Optional.empty();
        }
    }

    /** Stands for a password as the key of a map, whose comparisons take a time that could betray it. */
    static String fingerprint(byte[] password) {
        return HexFormat.of().formatHex(Digest.SHA256.reused().digest(password));
    }

    String text();

    boolean matches(byte[] password);

    /**
     * Whether the password logs in. Other brokers store a hash of the empty text for a user that has none, so that accepts nothing.
     * PBKDF2 and bcrypt take NUL bytes for the same text.
     */
    default boolean accepts(byte[] password) {
        return password.length > 0 && matches(password) && (password[0] != 0 || !matches(new byte[0]));
    }

    /** Roughly how many rounds of PBKDF2 take as long as one check. Zero for a single digest. */
    int cost();

    /** Whether a check takes more than a few milliseconds. */
    default boolean isSlow() {
        return cost() > 10 * DEFAULT_ROUNDS;
    }
}
