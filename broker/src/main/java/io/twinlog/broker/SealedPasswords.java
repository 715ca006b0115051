package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.policy.Rights;
import io.twinlog.client.Twinlog;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.SecureRandom;
import java.util.Base64;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.Mac;
import javax.crypto.SecretKey;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.jspecify.annotations.Nullable;

/**
 * Lets a broker store a login's password, to check it against a hash that the user gets later. The key is the broker's {@linkplain
 * Secrets secret}, so its own files give no password away.
 */
public final class SealedPasswords {
    private static final int NONCE_BYTES = 12;
    private static final int TAG_BITS = 128;
    private static final SecureRandom RANDOM = new SecureRandom();

    private final Broker broker;
    private @Nullable Twinlog asked;
    private CompletableFuture<SecretKey> key = new CompletableFuture<>();
    private volatile @Nullable SecretKey latest;

    public SealedPasswords(Broker broker) {
        this.broker = broker;
    }

    /** Once this has completed, {@link #seal} works in an outage too. */
    public CompletableFuture<?> prepare() {
        return key();
    }

    private synchronized CompletableFuture<SecretKey> key() {
        Twinlog db = broker.db();
        if (!db.equals(asked) || key.isCompletedExceptionally()) {
            asked = db;
            key = Secrets.of(db, broker.tables(), broker.name()).thenApply(secret -> latest = derive(secret));
        }
        return key;
    }

    /** The secret itself signs tickets. */
    private static SecretKey derive(byte[] secret) {
        try {
            Mac mac = Mac.getInstance("HmacSHA256");
            mac.init(new SecretKeySpec(secret, mac.getAlgorithm()));
            return new SecretKeySpec(mac.doFinal("sealed passwords".getBytes(UTF_8)), "AES");
        } catch (GeneralSecurityException missing) {
            throw new IllegalStateException(missing);
        }
    }

    /** Empty if the broker has never had its key. */
    public Optional<String> seal(Login login) {
        return Optional.ofNullable(latest).map(known -> seal(known, login.user, login.password));
    }

    static String seal(SecretKey key, String user, byte[] password) {
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        try {
            byte[] secret = cipher(Cipher.ENCRYPT_MODE, key, nonce, user).doFinal(password);
            return Base64.getEncoder()
                    .encodeToString(ByteBuffer.allocate(NONCE_BYTES + secret.length)
                            .put(nonce)
                            .put(secret)
                            .array());
        } catch (GeneralSecurityException missing) {
            throw new IllegalStateException(missing);
        }
    }

    /** Empty if it was sealed with another key, or for another user. */
    static Optional<byte[]> open(SecretKey key, String user, String sealed) {
        byte[] bytes = Base64.getDecoder().decode(sealed);
        try {
            return Optional.of(cipher(Cipher.DECRYPT_MODE, key, bytes, user)
                    .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES));
        } catch (AEADBadTagException foreign) {
            return Optional.empty();
        } catch (GeneralSecurityException missing) {
            throw new IllegalStateException(missing);
        }
    }

    private static Cipher cipher(int mode, SecretKey key, byte[] nonce, String user) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        cipher.init(mode, key, new GCMParameterSpec(TAG_BITS, nonce, 0, NONCE_BYTES));
        cipher.updateAAD(user.getBytes(UTF_8));
        return cipher;
    }

    /** Like {@link Broker#rightsLeftTo}, but another hash of the sealed password serves too. */
    public CompletableFuture<Rights> rightsLeftTo(
            String user, String hashFingerprint, @Nullable String sealed, String clientId) {
        return broker.rightsLeftTo(user, hashFingerprint, clientId)
                .thenCompose(left -> sealed == null || !left.equals(Rights.NONE)
                        ? CompletableFuture.completedFuture(left)
                        : key().thenCompose(known -> open(known, user, sealed)
                                .map(password -> rightsBy(user, password, clientId))
                                .orElse(CompletableFuture.completedFuture(left))));
    }

    private CompletableFuture<Rights> rightsBy(String user, byte[] password, String clientId) {
        Logins logins = broker.logins();
        Login login = logins.begin(new Login(Login.Kind.PASSWORD_ONCE, user, password, null, () -> {}));
        return login.verdict()
                .thenApply(verdict -> login.rightsAs(clientId))
                .whenComplete((rights, error) -> logins.end(login));
    }
}
