package io.twinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.io.InputStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.security.cert.CertificateFactory;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class CertificatesTest {
    @Test
    void theKeyOfAnotherAuthorityRenewsNothing(@TempDir Path folder) throws IOException, GeneralSecurityException {
        Certificates own = new Certificates(folder.resolve("own"));
        Certificates other = new Certificates(folder.resolve("other"));
        own.createAuthority();
        other.createAuthority();
        own.createNode("n1", List.of("127.0.0.1"), Duration.ofDays(1));
        String before = Files.readString(own.certificate("n1"));
        Files.copy(other.authorityKey(), own.authorityKey(), StandardCopyOption.REPLACE_EXISTING);

        assertThatThrownBy(() -> own.renewNode("n1", List.of(), Duration.ofDays(1)))
                .hasMessageContaining("is not the key of");
        assertThat(own.certificate("n1")).hasContent(before);
    }

    @ParameterizedTest
    @ValueSource(strings = {"db1", "DB-1.example.test", "db1.example.test.", "10.0.0.1", "::1", "1db.test"})
    void aNodeTakesTheCertificateThatWasMadeForItsHost(String host, @TempDir Path folder) throws Exception {
        Certificates files = new Certificates(folder);
        files.createAuthority();
        files.createNode("n1", List.of(host, "*.pods.test"), Duration.ofDays(1));
        new Tls(files.certificate("n1"), files.key("n1"), files.authority()).checkFor(host);
        assertThat(files.names("n1", List.of(host))).isTrue();
        assertThat(files.names("n1", List.of(host, "moved"))).isFalse();
    }

    @ParameterizedTest
    @ValueSource(strings = {"project_db_1", "-db", "db-.test", "a..b", "", "db 1", "db1:7400", "a.*.test"})
    void aHostThatTlsCannotCheckIsRefused(String host) {
        assertThatThrownBy(() -> Certificates.checkHost(host)).hasMessageContaining("TLS cannot check the host");
    }

    @Test
    void aClockThatHasBeenResetAcceptsThem(@TempDir Path folder) throws Exception {
        Certificates files = new Certificates(folder);
        files.createAuthority();
        files.createNode("n1", List.of("127.0.0.1"), Duration.ofDays(1));
        for (Path file : List.of(files.authority(), files.certificate("n1"))) {
            try (InputStream in = Files.newInputStream(file)) {
                var certificate = (X509Certificate)
                        CertificateFactory.getInstance("X.509").generateCertificate(in);
                assertThat(certificate.getNotBefore().toInstant()).isEqualTo(Instant.EPOCH);
            }
        }
    }
}
