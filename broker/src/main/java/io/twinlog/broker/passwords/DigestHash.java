package io.twinlog.broker.passwords;

import static io.twinlog.broker.passwords.HashFields.HEX;
import static io.twinlog.broker.passwords.HashFields.hex;

import java.security.MessageDigest;

/**
 * {@code DIGEST:PREFIX:SUFFIX:HASH}, one digest of the password between two salts that may be empty. Or a bare SHA-256. It keeps
 * only its text, since a broker holds one for each connected user.
 */
record DigestHash(Digest digest, String text) implements PasswordHash {
    static DigestHash of(byte[] password, byte[] salt) {
        MessageDigest sum = Digest.SHA256.create();
        sum.update(salt);
        String hash = HEX.formatHex(sum.digest(password));
        return new DigestHash(Digest.SHA256, Digest.SHA256.label() + ":" + HEX.formatHex(salt) + "::" + hash);
    }

    static DigestHash parse(String text, String[] fields) {
        if (fields.length == 1) {
            return new DigestHash(Digest.SHA256, hex(fields[0], 32, 32));
        }
        HashFields.require(fields.length == 4);
        Digest digest = Digest.named(fields[0]);
        hex(fields[1], 0, 128);
        hex(fields[2], 0, 128);
        hex(fields[3], digest.bytes, digest.bytes);
        return new DigestHash(digest, text);
    }

    @Override
    public boolean matches(byte[] password) {
        int prefix = text.indexOf(':') + 1;
        int suffix = text.indexOf(':', prefix) + 1;
        int hash = text.length() - 2 * digest.bytes;
        MessageDigest sum = digest.reused();
        sum.update(salt(prefix, suffix));
        sum.update(password);
        return HashFields.isEqual(sum.digest(salt(suffix, hash)), text.substring(hash));
    }

    @Override
    public int cost() {
        return 0;
    }

    /** In a bare hash, every field starts at 0. */
    private byte[] salt(int start, int nextField) {
        return HEX.parseHex(text, start, Math.max(start, nextField - 1));
    }
}
