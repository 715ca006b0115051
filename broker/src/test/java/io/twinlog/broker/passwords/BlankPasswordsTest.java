package io.twinlog.broker.passwords;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.bouncycastle.crypto.generators.OpenBSDBCrypt;
import org.junit.jupiter.api.Test;

class BlankPasswordsTest {
    private static final byte[] BLANK = {};

    @Test
    void aHashOfTheEmptyTextAcceptsNothing() {
        List<PasswordHash> hashes = List.of(
                PasswordHash.of(BLANK, 0),
                PasswordHash.of(BLANK, 2),
                PasswordHash.parse(OpenBSDBCrypt.generate(BLANK, new byte[16], 4))
                        .orElseThrow());
        byte[] pastWhatBcryptReads = new byte[73];
        pastWhatBcryptReads[72] = 1;
        try (PasswordChecks checks = new PasswordChecks(Thread::new)) {
            for (byte[] guess : List.of(BLANK, new byte[1], new byte[64], pastWhatBcryptReads)) {
                assertThat(checks.find("", hashes, guess).join()).isEmpty();
            }
            byte[] real = {0, 1};
            assertThat(checks.find("", List.of(PasswordHash.of(real, 2)), real).join())
                    .isPresent();
        }
    }
}
