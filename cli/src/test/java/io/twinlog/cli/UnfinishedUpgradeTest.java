package io.twinlog.cli;

import static io.twinlog.client.Columns.with;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.cli.operate.Fixtures;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.protocol.Version;
import java.io.BufferedReader;
import java.io.IOException;
import java.io.InputStreamReader;
import java.net.Proxy;
import java.net.URI;
import java.net.URLConnection;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

/** At level 6 any other node may be of release 0.7, so nothing may be handed out that it would misread. */
@Timeout(300)
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class UnfinishedUpgradeTest {
    private LocalCluster cluster;
    private Path token;

    @BeforeAll
    void start(@TempDir Path folder) throws IOException {
        cluster = Fixtures.upWithCredentials(folder, 1, "--max-feature-level=6");
        token = folder.resolve("root.token");
    }

    @AfterAll
    void stop() {
        cluster.close();
    }

    @Test
    void noMandateIsGranted() {
        command(0, "credentials add app write:x");

        for (String words : List.of("grant app write:x,manage:mqtt/acme", "add tool inspect:mqtt/*")) {
            assertThat(command(ExitCodes.FAILED, "credentials " + words)).contains("feature level 7");
        }
    }

    @Test
    void aWatchGivesNoCursor() throws IOException {
        command(0, "table create t --storage disk --key id:string");
        try (Twinlog db = Twinlog.options(cluster.seatAddresses())
                .tokenFile(token)
                .timeout(Duration.ofMinutes(1))
                .connect()) {
            Version start = db.reads().version();
            db.put("t", with("id", "a"));
            URLConnection watch = URI.create("http://" + cluster.node("n1").http() + "/v1/watch?table=t&after=" + start)
                    .toURL()
                    .openConnection(Proxy.NO_PROXY);
            watch.setRequestProperty("Authorization", "Bearer " + Files.readString(token));

            try (BufferedReader lines =
                    new BufferedReader(new InputStreamReader(watch.getInputStream(), StandardCharsets.UTF_8))) {
                assertThat(lines.lines()
                                .filter(line -> line.contains("put"))
                                .findFirst()
                                .orElseThrow())
                        .doesNotContain("cursor");
            }
        }
    }

    private String command(int exitCode, String words) {
        return Commands.run(
                exitCode, words + " --connect " + cluster.node("n1").seat() + " --token-file " + token, new byte[0]);
    }
}
