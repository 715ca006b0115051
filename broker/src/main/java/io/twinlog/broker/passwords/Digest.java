package io.twinlog.broker.passwords;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.EnumMap;
import java.util.Locale;
import java.util.Map;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** The hash functions that stored passwords use. The old ones are here for imported passwords. */
enum Digest {
    MD5("MD5", 16),
    SHA1("SHA-1", 20),
    SHA224("SHA-224", 28),
    SHA256("SHA-256", 32),
    SHA384("SHA-384", 48),
    SHA512("SHA-512", 64);

    private static final Digest[] ALL = values();
    private static final ThreadLocal<Map<Digest, MessageDigest>> OF_THREAD =
            ThreadLocal.withInitial(() -> new EnumMap<>(Digest.class));

    private final String algorithm;
    private final String label = name().toLowerCase(Locale.ROOT);
    final int bytes;

    Digest(String algorithm, int bytes) {
        this.algorithm = algorithm;
        this.bytes = bytes;
    }

    static Digest named(String label) {
        for (Digest digest : ALL) {
            if (digest.label.equalsIgnoreCase(label)) {
                return digest;
            }
        }
        throw new IllegalArgumentException("no digest is named " + label);
    }

    String label() {
        return label;
    }

    /** The calling thread's own, and empty. Finish with it before the next call. */
    MessageDigest reused() {
        MessageDigest own = OF_THREAD.get().computeIfAbsent(this, Digest::create);
        own.reset();
        return own;
    }

    MessageDigest create() {
        try {
            return MessageDigest.getInstance(algorithm);
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }

    Mac hmac(byte[] key) {
        try {
            Mac mac = Mac.getInstance("Hmac" + name());
            // The JDK takes no empty key, and HMAC pads any with zeros.
            mac.init(new SecretKeySpec(key.length == 0 ? new byte[1] : key, mac.getAlgorithm()));
            return mac;
        } catch (GeneralSecurityException impossible) {
            throw new IllegalStateException(impossible);
        }
    }
}
