package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Random;
import javax.crypto.SecretKey;
import javax.crypto.spec.SecretKeySpec;
import org.junit.jupiter.api.Test;

class SealedPasswordsTest {
    private final Random random = new Random(1);

    @Test
    void aSealOpensOnlyWithItsKeyAndForItsUser() {
        for (int length = 0; length < 300; length++) {
            SecretKey key = new SecretKeySpec(bytes(32), "AES");
            byte[] password = bytes(length);
            String sealed = SealedPasswords.seal(key, "ada", password);

            assertThat(SealedPasswords.open(key, "ada", sealed).orElseThrow()).isEqualTo(password);
            assertThat(SealedPasswords.open(key, "bob", sealed)).isEmpty();
            assertThat(SealedPasswords.open(new SecretKeySpec(bytes(32), "AES"), "ada", sealed))
                    .isEmpty();
            assertThat(SealedPasswords.seal(key, "ada", password)).isNotEqualTo(sealed);
        }
    }

    private byte[] bytes(int length) {
        byte[] bytes = new byte[length];
        random.nextBytes(bytes);
        return bytes;
    }
}
