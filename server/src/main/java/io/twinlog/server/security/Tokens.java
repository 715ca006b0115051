package io.twinlog.server.security;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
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

    /** As {@code sha256:} and hexadecimal digits. */
    public static String hash(String token) {
        try {
            byte[] digest = MessageDigest.getInstance("SHA-256").digest(token.getBytes(StandardCharsets.UTF_8));
            return HASH_PREFIX + HexFormat.of().formatHex(digest);
        } catch (NoSuchAlgorithmException e) {
            throw new IllegalStateException("every JDK has SHA-256", e);
        }
    }

    public static String readHash(Path file) throws IOException {
        String hash = Files.readString(file).strip();
        if (!hash.matches(HASH_PREFIX + "[0-9a-f]{64}")) {
            // The text stays out of the message: it may be the token itself.
            throw new IOException(file + " does not hold the hash of a token");
        }
        return hash;
    }
}
