package io.twinlog.server.security;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.security.GeneralSecurityException;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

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
}
