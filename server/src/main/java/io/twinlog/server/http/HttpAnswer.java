package io.twinlog.server.http;

import io.twinlog.protocol.Version;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.JsonTransactions;
import io.twinlog.server.json.WatchLines;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What a route returns. */
sealed interface HttpAnswer {
    Map<String, String> JSON_HEADERS = Map.of("content-type", "application/json");

    /**
     * @param body may be run more than once
     * @param heldBytes what the body keeps in memory until it has been written
     * @param wrote the version of the transaction that this answers, if that may have written
     */
    record Whole(
            int status,
            Map<String, String> headers,
            Consumer<OutputStream> body,
            long heldBytes,
            @Nullable Version wrote)
            implements HttpAnswer {
        Whole(int status, Map<String, String> headers, Consumer<OutputStream> body) {
            this(status, headers, body, 0, null);
        }

        /** Whether it has the results of a transaction that only reads, which can be got again. */
        boolean isOfRead() {
            return heldBytes > 0 && wrote == null;
        }

        Whole withHeader(String name, String value) {
            Map<String, String> more = new HashMap<>(headers);
            more.put(name, value);
            return new Whole(status, more, body, heldBytes, wrote);
        }
    }

    /** JSON lines, for as long as the source and the connection last. */
    record Lines(WatchLines source) implements HttpAnswer {}

    static HttpAnswer json(Json.Output value) {
        return json(200, value);
    }

    static HttpAnswer of(JsonTransactions.Answered answered) {
        Json.Output json = answered.json();
        Version wrote = answered.prepared().mayWrite() ? answered.result().version() : null;
        return new Whole(200, JSON_HEADERS, out -> Json.writeLine(json, out), answered.heldBytes(), wrote);
    }

    static Whole json(int status, Json.Output value) {
        return new Whole(status, JSON_HEADERS, out -> Json.writeLine(value, out));
    }

    static Whole bytes(String contentType, byte[] content) {
        return new Whole(200, Map.of("content-type", contentType), bodyOf(content));
    }

    static Consumer<OutputStream> bodyOf(byte[] content) {
        return out -> {
            try {
                out.write(content);
            } catch (IOException e) {
                throw new UncheckedIOException(e);
            }
        };
    }
}
