package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.launcher.LocalCluster;
import java.io.IOException;
import java.net.Socket;
import java.net.URI;
import java.nio.file.Path;
import java.util.Collections;
import java.util.List;
import java.util.concurrent.Callable;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** What a well-behaved HTTP library hides: pipelining, broken requests, and the headers that browsers send. */
class HttpWireTest {
    private static LocalCluster cluster;

    @BeforeAll
    static void start(@TempDir Path folder) {
        cluster = LocalCluster.up(folder, 1);
        new Http(cluster.httpAddresses().getFirst())
                .send("PUT", "/v1/tables/t", """
                {"storage": "disk", "key": ["id"],
                 "columns": [{"name": "id", "type": "string"}, {"name": "n", "type": "int64"}]}""")
                .ok();
    }

    @AfterAll
    static void stop() {
        cluster.close();
    }

    private static Socket connect() throws IOException {
        URI node = URI.create("http://" + cluster.httpAddresses().getFirst());
        Socket socket = new Socket(node.getHost(), node.getPort());
        socket.setSoTimeout(60_000);
        return socket;
    }

    private static String exchange(String requests) throws IOException {
        return exchange(requests.getBytes(UTF_8));
    }

    private static String exchange(byte[] requests) throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write(requests);
            socket.shutdownOutput();
            return new String(socket.getInputStream().readAllBytes(), UTF_8);
        }
    }

    private static String post(String headers, String body) {
        return "POST /v1/tx HTTP/1.1\r\n%s\r\nContent-Length: %d\r\n\r\n%s".formatted(headers, body.length(), body);
    }

    private static List<String> all(String pattern, String text) {
        return Pattern.compile(pattern)
                .matcher(text)
                .results()
                .map(found -> found.group(1))
                .toList();
    }

    private static List<String> statuses(String responses) {
        return all("HTTP/1.1 (\\d+)", responses);
    }

    /** A timeout counts from the request's arrival, so the last one's must cover the flushes of all. */
    @Test
    void pipelinedRequestsRunAndAreAnsweredInOrder() throws IOException {
        StringBuilder requests = new StringBuilder();
        for (int n = 0; n <= 200; n++) {
            requests.append(post("Host: localhost", """
                    {"timeoutMs": 60000, "steps": [{"op": "put", "table": "t", "row": {"id": "a", "n": %d}}]}""".formatted(n)));
        }
        String responses = exchange(requests.toString());
        assertThat(all("(\"error\":[^}]*)", responses)).isEmpty();
        assertThat(all("\"n\":(\\d+)", responses))
                .isEqualTo(IntStream.range(0, 200).mapToObj(Integer::toString).toList());
    }

    @Test
    void aRefusalKeepsItsPlaceAndTheConnection() throws IOException {
        String fine = post("Host: localhost", "{\"steps\": []}");
        String chunked =
                "POST /v1/tx HTTP/1.1\r\nTransfer-Encoding: chunked\r\n\r\n9\r\n{\"steps\":\r\n3\r\n[]}\r\n0\r\n\r\n";
        String responses = exchange(
                fine + post("Host: localhost", " ".repeat(17 << 20)) + chunked + "HEAD /v1/ready HTTP/1.1\r\n\r\n"
                        + "GET /v1/tables/%zz HTTP/1.1\r\n\r\n" + "nonsense\r\n\r\n" + fine);
        assertThat(statuses(responses)).containsExactly("200", "413", "200", "200", "400", "400");
        assertThat(responses).doesNotContain("\"ready\"");
    }

    @ParameterizedTest
    @CsvSource({
        "http://localhost:1/v1/tables/t, 200",
        "HTTP://127.0.0.1/v1/tables/t, 200",
        "http://localhost, 200",
        "http://localhost/v1/watch?table=none, 404",
        "http://other.test/v1/tables/t, 403"
    })
    void aWholeUrlIsTakenWithItsHost(String url, String status) throws IOException {
        assertThat(statuses(exchange("GET " + url + " HTTP/1.1\r\nHost: localhost\r\n\r\n")))
                .containsExactly(status);
    }

    @Test
    void theHeadOfAWatchHasNoBody() throws IOException {
        try (Socket socket = connect()) {
            socket.getOutputStream().write("HEAD /v1/watch?table=t HTTP/1.1\r\n\r\n".getBytes(UTF_8));
            String response = new String(socket.getInputStream().readNBytes(200), UTF_8);

            assertThat(statuses(response)).containsExactly("200");
            assertThat(response.substring(response.indexOf("\r\n\r\n"))).isEqualTo("\r\n\r\n");
        }
    }

    @Test
    void aSenderThatWaitsIsToldWhetherToGoOn() throws IOException {
        String head = "POST /v1/tx HTTP/1.1\r\nExpect: 100-continue\r\nContent-Length: %d\r\n\r\n";
        assertThat(statuses(exchange(head.formatted(1 << 30)))).containsExactly("413");
        assertThat(statuses(exchange(head.formatted(12) + "{\"steps\":[]}"))).containsExactly("100", "200");
    }

    @Test
    void moreLargeRequestsThanTheHeapHoldsAreRefusedOrServed() throws InterruptedException, IOException {
        String request = post("Host: localhost", "{\"steps\": [], \"read\": \"" + "x".repeat(15 << 20) + "\"}");
        byte[] bytes = request.getBytes(UTF_8);
        try (ExecutorService senders = Executors.newVirtualThreadPerTaskExecutor()) {
            assertThat(senders.invokeAll(Collections.nCopies(48, (Callable<String>) () -> exchange(bytes))))
                    .flatMap(answer -> statuses(answer.resultNow()))
                    .hasSize(48)
                    .isSubsetOf("400", "503");
        }
        assertThat(statuses(exchange(request))).containsExactly("400");
    }

    @ParameterizedTest
    @CsvSource(delimiter = '|', textBlock = """
            Host: localhost:1   | Content-Type: application/x-www-form-urlencoded | 200
            Host: [::1]:1       | Content-Type: text/plain                        | 200
            Host: 127.0.0.1:1   | Origin: http://127.0.0.1:1                      | 200
            Host: 127.0.0.1:1   | Origin: http://127.0.0.1:2                      | 403
            Host: 127.0.0.1:1   | Origin: https://other.test                      | 403
            Host: 127.0.0.1:1   | Origin: null                                    | 403
            Host: 127.0.0.1:1   | Sec-Fetch-Site: cross-site                      | 403
            Host: other.test:1  | Origin: http://other.test:1                     | 403
            Host: other.test:1  | Accept: */*                                     | 403
            """)
    void pagesOfOtherSitesAreRefused(String host, String header, String status) throws IOException {
        assertThat(statuses(exchange(post(host + "\r\n" + header, "{\"steps\": []}"))))
                .containsExactly(status);
    }
}
