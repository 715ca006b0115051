package io.twinlog.server.embedded;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twinlog.server.runtime.Server;
import io.twinlog.server.runtime.SettingsBuilder;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;

class BusyNodeTest {
    private List<String> addresses = List.of();

    @AutoClose
    private final HttpClient http = HttpClient.newHttpClient();

    @Test
    @Timeout(180)
    void statusAndMetricsAnswerWhileTheLoopDoesNotAndSaySo(@TempDir Path data) throws Exception {
        addresses = FreeAddresses.take(2);
        List<Throwable> bugs = new CopyOnWriteArrayList<>();
        SettingsBuilder settings =
                new SettingsBuilder("n1", "n1=" + addresses.get(0)).data(data).http(addresses.get(1));
        try (Server server = Server.start(settings.build(), bugs::add)) {
            awaitReady();
            CompletableFuture<Boolean> work = new CompletableFuture<>();
            var _ = server.onLoop(_ -> work.join());
            try {
                HttpResponse<String> answer = get("/v1/status");
                assertThat(answer.statusCode()).as(answer.body()).isEqualTo(200);
                JsonNode status = new ObjectMapper().readTree(answer.body());
                assertThat(status.get("epoch").asLong()).isOne();
                assertThat(status.get("ready").asBoolean()).isFalse();
                assertThat(status.get("waitingFor").asText()).matches(".*too busy.* s old");
                assertThat(get("/metrics").body()).contains("twinlog_ready 0", "twinlog_http_held_bytes");
                assertThat(get("/v1/ready").statusCode()).isEqualTo(503);
            } finally {
                work.complete(true);
            }
            awaitReady();
        }
        assertThat(bugs).isEmpty();
    }

    private void awaitReady() throws IOException, InterruptedException {
        while (get("/v1/ready").statusCode() != 200) {
            Thread.sleep(20);
        }
    }

    private HttpResponse<String> get(String path) throws IOException, InterruptedException {
        return http.send(
                HttpRequest.newBuilder(URI.create("http://" + addresses.get(1) + path))
                        .build(),
                HttpResponse.BodyHandlers.ofString());
    }
}
