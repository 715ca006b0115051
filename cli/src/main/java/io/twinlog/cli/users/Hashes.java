package io.twinlog.cli.users;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.protocol.ErrorCode;
import java.util.Base64;
import java.util.HexFormat;
import java.util.UUID;

/** Puts other brokers' hashes into the forms of {@link PasswordHash}. */
final class Hashes {
    private static final UUID THIS_IMPORT = UUID.randomUUID();

    private Hashes() {}

    /** The text of the hash with these fields, if a broker can read it. */
    static String of(String... fields) {
        return PasswordHash.parse(String.join(":", fields))
                .orElseThrow(
                        () -> ErrorCode.BAD_REQUEST.failure("the hash is damaged, or costs more than a broker allows"))
                .text();
    }

    /** A name has one salt throughout an import, so that a repeated entry equals the first. */
    static String ofPassword(String name, String password) {
        String unique = PasswordHash.fingerprint(ImportedUser.utf8(THIS_IMPORT + name, "a user's name"));
        byte[] salt = HexFormat.of().parseHex(unique, 0, 32);
        return PasswordHash.of(ImportedUser.utf8(password, "the password"), salt, PasswordHash.DEFAULT_ROUNDS)
                .text();
    }

    /** It does not try slow hashes, of which a file would take hours. A broker accepts no blank password anyway. */
    static boolean isOfBlank(String text) {
        return PasswordHash.parse(text)
                .filter(hash -> !hash.isSlow() && hash.matches(new byte[0]))
                .isPresent();
    }

    /** The name of the digest that gives a hash as long as this. */
    static String digestOf(String hex) {
        return switch (hex.length()) {
            case 32 -> "md5";
            case 40 -> "sha1";
            case 64 -> "sha256";
            case 128 -> "sha512";
            default ->
                throw ErrorCode.BAD_REQUEST.failure("the hash is not as long as an MD5, SHA-1, SHA-256 or SHA-512");
        };
    }

    /** A key's first block proves the password as well as the whole key does, for a fraction of the work. */
    static String ofPbkdf2(String digest, String rounds, String salt, String key) {
        int digits = switch (digest) {
            case "md5" -> 32;
            case "sha1" -> 40;
            default -> Integer.parseInt(digest.substring("sha".length())) / 4;
        };
        if (key.length() < digits || !key.chars().allMatch(HexFormat::isHexDigit)) {
            throw ErrorCode.BAD_REQUEST.failure("the hash needs " + digits + " or more hexadecimal digits");
        }
        return of("pbkdf2-" + digest, rounds, salt, key.substring(0, digits));
    }

    static String hexOfBase64(String base64) {
        try {
            return HexFormat.of().formatHex(Base64.getDecoder().decode(base64));
        } catch (IllegalArgumentException malformed) {
            throw ErrorCode.BAD_REQUEST.failure("the hash is not valid Base64");
        }
    }
}
