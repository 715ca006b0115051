package io.twinlog.cli.users;

import static java.nio.charset.StandardCharsets.ISO_8859_1;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.protocol.Failure;
import java.io.ByteArrayInputStream;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.util.Arrays;
import java.util.Random;
import java.util.zip.GZIPInputStream;
import java.util.zip.GZIPOutputStream;
import org.junit.jupiter.api.Test;

/** Mnesia itself wrote the table in this archive, with the record that EMQX defines. */
class EmqxArchiveTest {
    @Test
    void pbkdf2InTheSettingsNeedsItsOption() throws IOException {
        byte[] archive =
                zip(new String(tar(), ISO_8859_1).replace("sha256", "pbkdf2").getBytes(ISO_8859_1));
        assertThatThrownBy(() -> read(archive, "")).hasMessageContaining("--hash");
        assertThat(read(archive, "digest").users())
                .extracting(ImportedUser::name)
                .containsExactly("ada", "josé");
    }

    @Test
    void anArchiveThatIsCutShortIsRefused() throws IOException {
        byte[] archive = zip(tar());
        for (int length = 0; length < archive.length; length++) {
            byte[] part = Arrays.copyOf(archive, length);
            assertThatThrownBy(() -> read(part, "")).isInstanceOf(Failure.class);
        }
    }

    @Test
    void damageWithinGivesOnlyNamedErrors() throws IOException {
        Random random = new Random(45);
        byte[] sound = tar();
        int refused = 0;
        for (int i = 0; i < 3000; i++) {
            byte[] damaged = sound.clone();
            damaged[random.nextInt(4096)] = (byte) random.nextInt();
            try {
                assertThat(read(zip(damaged), "").users()).hasSizeLessThan(3);
            } catch (Failure named) {
                refused++;
            }
        }
        assertThat(refused).isGreaterThan(30);
    }

    private static UserFile read(byte[] archive, String algorithm) {
        return EmqxArchive.read(new ByteArrayInputStream(archive), new EmqxUsers(algorithm));
    }

    private static byte[] tar() throws IOException {
        try (InputStream in = new GZIPInputStream(EmqxArchiveTest.class.getResourceAsStream("/emqx-export.tar.gz"))) {
            return in.readAllBytes();
        }
    }

    private static byte[] zip(byte[] tar) throws IOException {
        ByteArrayOutputStream bytes = new ByteArrayOutputStream();
        try (GZIPOutputStream out = new GZIPOutputStream(bytes)) {
            out.write(tar);
        }
        return bytes.toByteArray();
    }
}
