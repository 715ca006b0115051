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

    /** A broker parses one for each admission, so it makes no text of the fields. */
    static DigestHash parse(String text) {
        int prefix = text.indexOf(':') + 1;
        if (prefix == 0) {
            return new DigestHash(Digest.SHA256, hex(text, 32, 32));
        }
        int suffix = text.indexOf(':', prefix) + 1;
        int hash = text.indexOf(':', suffix) + 1;
        HashFields.require(suffix > 0 && hash > 0);
        Digest digest = Digest.named(text.substring(0, prefix - 1));
        HashFields.requireHex(text, prefix, suffix - 1, 0, 128);
        HashFields.requireHex(text, suffix, hash - 1, 0, 128);
        HashFields.requireHex(text, hash, text.length(), digest.bytes, digest.bytes);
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
        return MessageDigest.isEqual(sum.digest(salt(suffix, hash)), HEX.parseHex(text, hash, text.length()));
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
