package io.twinlog.management;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.client.Columns;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.program.Expression;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.Base64;
import javax.crypto.AEADBadTagException;
import javax.crypto.Cipher;
import javax.crypto.spec.GCMParameterSpec;
import javax.crypto.spec.SecretKeySpec;

/**
 * Where a list goes on. A page may end at another tenant's row, whose key the caller must not learn, so the text is encrypted.
 *
 * @param epoch zero if the rows outlive a reset
 * @param after a key whose columns are all text
 */
record Cursor(long epoch, Columns after) {
    static final Cursor START = new Cursor(0, Columns.NONE);

    private static final int NONCE_BYTES = 12;
    private static final int TAG_BYTES = 16;
    private static final SecureRandom RANDOM = new SecureRandom();

    String seal(String secret) {
        ByteSink plain = new ByteSink().writeLong(epoch);
        after.values().forEach((column, value) -> plain.writeString(column).writeString(textOf(value)));
        byte[] nonce = new byte[NONCE_BYTES];
        RANDOM.nextBytes(nonce);
        try {
            byte[] sealed = cipher(Cipher.ENCRYPT_MODE, secret, nonce).doFinal(plain.toByteArray());
            return Base64.getUrlEncoder()
                    .withoutPadding()
                    .encodeToString(ByteBuffer.allocate(NONCE_BYTES + sealed.length)
                            .put(nonce)
                            .put(sealed)
                            .array());
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has AES in GCM", e);
        }
    }

    private static String textOf(Expression value) {
        return switch (value) {
            case Expression.Literal(Value.Text(String text)) -> text;
            default -> throw new IllegalStateException("a key is not text");
        };
    }

    static Cursor open(String text, String secret) {
        try {
            byte[] bytes = Base64.getUrlDecoder().decode(text);
            if (bytes.length < NONCE_BYTES + TAG_BYTES) {
                throw new AEADBadTagException();
            }
            ByteSource plain = new ByteSource(cipher(Cipher.DECRYPT_MODE, secret, Arrays.copyOf(bytes, NONCE_BYTES))
                    .doFinal(bytes, NONCE_BYTES, bytes.length - NONCE_BYTES));
            long epoch = plain.readLong();
            Columns after = Columns.NONE;
            while (plain.hasRemaining()) {
                after = after.and(plain.readString(), plain.readString());
            }
            return new Cursor(epoch, after);
        } catch (GeneralSecurityException | RuntimeException foreign) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "after: expected the field next of this list's page before. If the credential has changed, begin again");
        }
    }

    private static Cipher cipher(int mode, String secret, byte[] nonce) throws GeneralSecurityException {
        Cipher cipher = Cipher.getInstance("AES/GCM/NoPadding");
        byte[] key = MessageDigest.getInstance("SHA-256").digest(secret.getBytes(UTF_8));
        cipher.init(mode, new SecretKeySpec(key, "AES"), new GCMParameterSpec(TAG_BYTES * Byte.SIZE, nonce));
        return cipher;
    }
}
