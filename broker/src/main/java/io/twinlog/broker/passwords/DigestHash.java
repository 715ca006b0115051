package io.twinlog.broker.passwords;

import static io.twinlog.broker.passwords.HashFields.HEX;
import static io.twinlog.broker.passwords.HashFields.hex;

import java.security.MessageDigest;

/** {@code DIGEST:PREFIX:SUFFIX:HASH}, one digest of the password between two salts that may be empty. Or a bare SHA-256. */
record DigestHash(Digest digest, String prefix, String suffix, String hash) implements PasswordHash {
    static DigestHash of(byte[] password, byte[] salt) {
        MessageDigest sum = Digest.SHA256.create();
        sum.update(salt);
        return new DigestHash(Digest.SHA256, HEX.formatHex(salt), "", HEX.formatHex(sum.digest(password)));
    }

    static DigestHash parse(String[] fields) {
        if (fields.length == 1) {
            return new DigestHash(Digest.SHA256, "", "", hex(fields[0], 32, 32));
        }
        HashFields.require(fields.length == 4);
        Digest digest = Digest.named(fields[0]);
        return new DigestHash(
                digest, hex(fields[1], 0, 128), hex(fields[2], 0, 128), hex(fields[3], digest.bytes, digest.bytes));
    }

    @Override
    public String text() {
        boolean bare = digest == Digest.SHA256 && prefix.isEmpty() && suffix.isEmpty();
        return bare ? hash : String.join(":", digest.label(), prefix, suffix, hash);
    }

    @Override
    public boolean matches(byte[] password) {
        MessageDigest sum = digest.create();
        sum.update(HEX.parseHex(prefix));
        sum.update(password);
        return HashFields.isEqual(sum.digest(HEX.parseHex(suffix)), hash);
    }

    @Override
    public int cost() {
        return 0;
    }
}
