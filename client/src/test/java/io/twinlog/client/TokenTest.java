package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.client.socket.TokenFile;
import io.twinlog.protocol.wire.Wire;
import java.io.DataInputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

@Timeout(60)
class TokenTest {
    @Test
    void aClientWithoutTlsShowsNoTokenToANodeThatHangsUpOnIt() throws IOException {
        try (ServerSocket node = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                Twinlog db = Twinlog.options("127.0.0.1:" + node.getLocalPort())
                        .token("twl_secret")
                        .connect()) {
            var unused = db.tables().schemaAsync();
            for (int attempt = 0; attempt < 3; attempt++) {
                try (Socket connection = node.accept()) {
                    DataInputStream in = new DataInputStream(connection.getInputStream());
                    assertThat(in.readInt()).isEqualTo(Wire.MAGIC);
                    String hello = new String(in.readNBytes(in.readInt()), StandardCharsets.ISO_8859_1);
                    assertThat(hello).isNotEmpty().doesNotContain("secret");
                }
            }
        }
    }

    @Test
    void theLastTokenServesWhileItsFileIsRewritten(@TempDir Path folder) throws IOException {
        Path file = folder.resolve("token");
        assertThatThrownBy(() -> Twinlog.options("127.0.0.1:1").tokenFile(file))
                .isInstanceOf(UncheckedIOException.class);

        Files.writeString(file, "first\n");
        TokenSource token = new TokenSource(() -> TokenFile.read(file));
        Files.writeString(file, "");
        assertThat(token.get()).isEqualTo("first");
        Files.delete(file);
        assertThat(token.get()).isEqualTo("first");
        Files.writeString(file, "second\r\n");
        assertThat(token.get()).isEqualTo("second");
    }
}
