package io.twinlog.broker.passwords;

import static io.twinlog.broker.passwords.HashFields.HEX;
import static io.twinlog.broker.passwords.HashFields.hex;
import static io.twinlog.broker.passwords.HashFields.number;

import javax.crypto.Mac;

/** {@code pbkdf2-DIGEST:ROUNDS:SALT:HASH}, where the hash is the first block of RFC 8018's key. */
record Pbkdf2Hash(Digest digest, int rounds, String salt, String hash) implements PasswordHash {
    static final String PREFIX = "pbkdf2-";

    private static final byte[] FIRST_BLOCK = {0, 0, 0, 1};

    static Pbkdf2Hash of(byte[] password, byte[] salt, int rounds) {
        byte[] hash = derive(Digest.SHA256, password, salt, rounds);
        return new Pbkdf2Hash(Digest.SHA256, rounds, HEX.formatHex(salt), HEX.formatHex(hash));
    }

    static Pbkdf2Hash parse(String[] fields) {
        HashFields.require(fields.length == 4);
        Digest digest = Digest.named(fields[0].substring(PREFIX.length()));
        return new Pbkdf2Hash(
                digest,
                number(fields[1], 1, MOST_ROUNDS),
                hex(fields[2], 4, 128),
                hex(fields[3], digest.bytes, digest.bytes));
    }

    @Override
    public String text() {
        return PREFIX + digest.label() + ":" + rounds + ":" + salt + ":" + hash;
    }

    @Override
    public boolean matches(byte[] password) {
        return HashFields.isEqual(derive(digest, password, HEX.parseHex(salt), rounds), hash);
    }

    @Override
    public int cost() {
        return rounds;
    }

    /** The JDK's own takes only text, and an MQTT password is any bytes. */
    private static byte[] derive(Digest digest, byte[] password, byte[] salt, int rounds) {
        Mac mac = digest.hmac(password);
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
    }
}
