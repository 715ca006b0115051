package io.twinlog.measure.features;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.client.Twinlog;
import java.io.IOException;
import java.io.InputStream;
import java.lang.ProcessBuilder.Redirect;
import java.net.HttpURLConnection;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;

/**
 * The three ways into one node.
 *
 * @param program the {@code twinlog} command
 * @param folder for the files that commands read and write
 */
record Ways(Twinlog db, String seatAddress, String httpAddress, Path program, Path folder) {
    private static final HttpClient PATCHES =
            HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();

    /** Returns the answer unparsed, so that the caller's choice of parser stays out of the figure. */
    byte[] http(String method, String path, String body) throws IOException {
        return http(method, path, body, Map.of());
    }

    byte[] http(String method, String path, String body, Map<String, String> headers) throws IOException {
        try (InputStream answer = httpStream(method, path, body, headers)) {
            return answer.readAllBytes();
        }
    }

    /** The older client cannot send this method. */
    void patch(String path, String body) throws IOException, InterruptedException {
        HttpRequest request = HttpRequest.newBuilder(URI.create("http://" + httpAddress + path))
                .method("PATCH", HttpRequest.BodyPublishers.ofString(body))
                .build();
        HttpResponse<String> answer = PATCHES.send(request, HttpResponse.BodyHandlers.ofString());
        if (answer.statusCode() != 200) {
            throw new IOException(answer.body());
        }
    }

    InputStream httpStream(String method, String path, String body) throws IOException {
        return httpStream(method, path, body, Map.of());
    }

    /** On a kept-alive connection. The JDK's newer client would add two hand-overs between threads. */
    private InputStream httpStream(String method, String path, String body, Map<String, String> headers)
            throws IOException {
        var request = (HttpURLConnection)
                URI.create("http://" + httpAddress + path).toURL().openConnection();
        request.setRequestMethod(method);
        headers.forEach(request::setRequestProperty);
        if (!body.isEmpty()) {
            request.setDoOutput(true);
            request.getOutputStream().write(body.getBytes(UTF_8));
        }
        return request.getInputStream();
    }

    void command(String... arguments) throws IOException, InterruptedException {
        if (process(arguments).redirectOutput(Redirect.DISCARD).start().waitFor() != 0) {
            throw new IOException("twinlog " + arguments[0] + " failed: " + Files.readString(errors()));
        }
    }

    ProcessBuilder process(String... arguments) {
        List<String> line = new ArrayList<>(List.of(program.toAbsolutePath().toString()));
        line.addAll(List.of(arguments));
        line.addAll(List.of("--connect", seatAddress));
        ProcessBuilder builder = new ProcessBuilder(line).redirectError(errors().toFile());
        // They are meant for the user's own cluster, and this one has neither.
        builder.environment().keySet().removeAll(List.of("TWINLOG_TLS_CA", "TWINLOG_TOKEN"));
        return builder;
    }

    String file(String name) {
        return folder.resolve(name).toString();
    }

    private Path errors() {
        return folder.resolve("errors");
    }
}
