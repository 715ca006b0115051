package io.twinlog.server.http;

import io.twinlog.server.json.Json;
import io.twinlog.server.json.WatchLines;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;

/** What a route returns. */
sealed interface Answer {
    Map<String, String> JSON_HEADERS = Map.of("content-type", "application/json");

    record Whole(int status, Map<String, String> headers, Consumer<OutputStream> body) implements Answer {
        Whole withHeader(String name, String value) {
            Map<String, String> more = new HashMap<>(headers);
            more.put(name, value);
            return new Whole(status, more, body);
        }
    }

    /** JSON lines, for as long as the source and the connection last. */
    record Lines(WatchLines source) implements Answer {}

    static Answer json(Json.Output value) {
        return json(200, value);
    }

    static Whole json(int status, Json.Output value) {
        return new Whole(status, JSON_HEADERS, out -> Json.writeLine(value, out));
    }

    static Whole bytes(String contentType, byte[] content) {
        return new Whole(200, Map.of("content-type", contentType), out -> {
            try {
                out.write(content);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        });
    }
}
