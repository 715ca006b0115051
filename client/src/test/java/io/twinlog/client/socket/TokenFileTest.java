package io.twinlog.client.socket;

import static java.nio.charset.StandardCharsets.UTF_16BE;
import static java.nio.charset.StandardCharsets.UTF_16LE;
import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.charset.Charset;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

class TokenFileTest {
    @TempDir
    Path folder;

    @Test
    void aTokenReadsTheSameHoweverItWasSaved() throws IOException {
        Random random = new Random(5);
        List<String> edges = List.of("", " ", "\n", "\r\n", "\t", "\u00A0", "\u200B", "\u001A");
        for (int i = 0; i < 300; i++) {
            String token = Long.toHexString(random.nextLong()) + "_-";
            Charset charset = List.of(UTF_8, UTF_16LE, UTF_16BE).get(random.nextInt(3));
            String mark = charset.equals(UTF_8) && random.nextBoolean() ? "" : "\uFEFF";
            String saved =
                    mark + edges.get(random.nextInt(edges.size())) + token + edges.get(random.nextInt(edges.size()));

            assertThat(TokenFile.read(Files.writeString(folder.resolve("token"), saved, charset)))
                    .isEqualTo(token);
        }
    }

    @Test
    void anyOtherFileIsNamedAndNotQuoted() throws IOException {
        for (byte[] bytes : List.of("secret".getBytes(UTF_16LE), new byte[] {'s', (byte) 0xC3}, new byte[1 << 20])) {
            Path file = Files.write(folder.resolve("saved.token"), bytes);
            assertThatThrownBy(() -> TokenFile.read(file))
                    .hasMessageContaining("saved.token")
                    .hasMessageNotContaining("secret");
        }
    }
}
