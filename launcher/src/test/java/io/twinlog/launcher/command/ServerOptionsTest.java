package io.twinlog.launcher.command;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.server.runtime.ServerSettings;
import io.twinlog.server.security.Certificates;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import picocli.CommandLine;

/** Only settings are made here: nothing listens or connects. */
class ServerOptionsTest {
    private static final String USUAL = "--name n1 --seats n1=127.0.0.1:7001 --http 127.0.0.1:7002 ";

    @TempDir
    Path folder;

    static ServerSettings parse(String flags) throws IOException {
        return CommandLine.populateCommand(new ServerOptions(), flags.split(" +"))
                .toSettings();
    }

    private String file(String content) throws IOException {
        return Files.writeString(folder.resolve("twinlog.conf"), content).toString();
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            --memory 2g                                  | --data is needed
            --data d --memory 2                          | --memory: a size is
            --data d --memory 600m                       | --memory: a node needs at least 896m
            --data d --memry 2g                          | --memry
            --data d --listen 127.0.0.1:70000            | --listen:
            --data d --listen 127.0.0.1:7002             | --http needs a port of its own
            --data d --listen 0.0.0.0:7001               | needs TLS and credentials
            --data d --tls-cert c.pem                    | --tls-cert, --tls-key and --tls-ca go together
            --data d --replica 127.0.0.1:7003            | --replica: the replica n1 has a seat's name
            --data d --silence-ms 1                      | --silence-ms
            --data d --data e                            | '--data' (DIR) should be specified only once
            """)
    void aWrongFlagIsNamed(String flags, String message) {
        assertThatThrownBy(() -> parse(USUAL + flags)).hasMessageContaining(message);
    }

    @Test
    void beyondLoopbackItTakesBothTlsAndCredentialsOrTheOperatorsWord() throws Exception {
        Certificates files = new Certificates(folder);
        files.createAuthority();
        files.createRootToken();
        files.createNode("n1", List.of("127.0.0.1"), Duration.ofDays(1));
        String exposed = "--name n1 --seats n1=127.0.0.1:7001 --data d --http 0.0.0.0:7002 ";
        String tls = " --tls-cert %s --tls-key %s --tls-ca %s "
                .formatted(files.certificate("n1"), files.key("n1"), files.authority());
        String root = " --root-hash " + files.rootHash();

        assertThat(parse(exposed + "--insecure").tls()).isNull();
        assertThat(parse(exposed + tls + root).tls()).isNotNull();
        assertThatThrownBy(() -> parse(exposed + tls)).hasMessageContaining("--insecure");
        assertThatThrownBy(() -> parse(exposed + root)).hasMessageContaining("--insecure");
        assertThatThrownBy(() -> parse(exposed + tls + root + " --insecure")).hasMessageContaining("contradicts");
        assertThatThrownBy(() -> parse(exposed + tls + " --root-hash " + files.rootToken()))
                .hasMessageContaining("does not hold the hash")
                .hasMessageNotContaining("twl_");
    }

    @Test
    void aFileHoldsTheSameSettingsAsFlags() throws IOException {
        String file = file("""
                # A comment.
                name = n2
                seats = n1=127.0.0.1:7001,n2=127.0.0.1:7003

                data = /var/lib/twin log
                memory=4g
                disk-restored = false
                insecure = true
                """);
        ServerSettings settings = parse("--config " + file + " --http 0.0.0.0:7002");
        assertThat(settings.listen().getPort()).isEqualTo(7003);
        assertThat(settings.data()).isEqualTo(Path.of("/var/lib/twin log"));
        assertThat(settings.memory().totalBytes()).isEqualTo(4L << 30);
        assertThat(settings.cluster().diskRestored()).isFalse();
        assertThat(parse("--config=" + file + " --http 0.0.0.0:7002").listen()).isEqualTo(settings.listen());
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            memry = 2g     | line 2: there is no setting "memry"
            insecure       | line 2: a setting is written NAME = VALUE
            config = other | line 2: there is no setting "config"
            disk-restored = true | line 2: disk-restored is for one start
            name = n2      | '--name' (SEAT) should be specified only once
            """)
    void aWrongLineIsNamed(String line, String message) throws IOException {
        String file = file("data = /d\n" + line);
        assertThatThrownBy(() -> parse(USUAL + "--config " + file)).hasMessageContaining(message);
    }
}
