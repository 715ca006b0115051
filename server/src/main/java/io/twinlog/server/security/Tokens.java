package io.twinlog.server.security;

import java.nio.charset.StandardCharsets;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.HexFormat;

/** A token is 256 random bits, never a password. Nobody can guess it, so a plain fast hash is enough to store. */
public final class Tokens {
    private static final String HASH_PREFIX = "sha256:";

    private Tokens() {}

    public static String generate() {
        byte[] secret = new byte[32];
        new SecureRandom().nextBytes(secret);
        return "twl_" + Base64.getUrlEncoder().withoutPadding().encodeToString(secret);
    }

    /** Returns {@code sha256:} and the hash in hexadecimal digits. */
    public static String hash(String token) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8));
            return HASH_PREFIX + HexFormat.of().formatHex(digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    static boolean isHash(String text) {
        return text.matches(HASH_PREFIX + "[0-9a-f]{64}");
    }
}
