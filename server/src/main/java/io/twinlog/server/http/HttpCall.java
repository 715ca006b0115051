package io.twinlog.server.http;

import io.netty.handler.codec.http.HttpRequest;
import io.twinlog.client.KeyedCall;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.function.Function;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A whole request, matched to its route.
 *
 * @param variables the parts of the path that stand where the route has braces
 */
record HttpCall(List<String> variables, Map<String, List<String>> query, Content content) {
    private static final String KEY_HEADER = "Idempotency-Key";
    private static final Pattern QUOTED = Pattern.compile("\"(?:[^\"\\\\]++|\\\\[\"\\\\])*+\"");
    private static final Pattern ESCAPE = Pattern.compile("\\\\(.)");

    /** @param parser where the body may be parsed */
    record Content(Caller caller, HttpRequest head, byte[] body, Executor parser) {}

    /** Null unless the request has an idempotency key. */
    @Nullable
    Function<Twinlog, KeyedCall> keyed() {
        HttpRequest head = content.head;
        if (!head.headers().contains(KEY_HEADER)) {
            return null;
        }
        List<String> keys = head.headers().getAll(KEY_HEADER);
        if (keys.size() > 1) {
            throw ErrorCode.BAD_REQUEST.failure("the header " + KEY_HEADER + " is given twice");
        }
        content.caller.noteKeyed();
        byte[] request = new ByteSink(content.body.length + 64)
                .writeString(head.method() + " " + head.uri())
                .writeRaw(content.body)
                .toByteArray();
        // A key is filed as it came, and found in either spelling.
        String given = keys.getFirst();
        String key = unquoted(given);
        String other = key.equals(given) ? quoted(key) : key;
        // Without its outer quotes, a key that has quotes of its own would be another key.
        return QUOTED.matcher(key).matches()
                ? client -> client.keyed(key, request).spelled(given, given)
                : client -> client.keyed(key, request).spelled(given, other);
    }

    private static String quoted(String key) {
        return '"' + key.replace("\\", "\\\\").replace("\"", "\\\"") + '"';
    }

    /** The header may be a string of RFC 8941, in which a backslash escapes a quote or another backslash. */
    private static String unquoted(String header) {
        return QUOTED.matcher(header).matches()
                ? ESCAPE.matcher(header.substring(1, header.length() - 1)).replaceAll("$1")
                : header;
    }

    Caller caller() {
        return content.caller;
    }

    /** Parses the body, and starts the work that it asks for. */
    <T> CompletableFuture<T> withJson(Function<Input, CompletableFuture<T>> work) {
        return CompletableFuture.completedFuture(content.body)
                .thenComposeAsync(body -> work.apply(Json.parse(body)), content.parser);
    }

    String variable(int index) {
        return variables.get(index);
    }

    @Nullable
    String parameter(String name) {
        List<String> values = query.get(name);
        return values == null ? null : values.getFirst();
    }

    /** A misspelled parameter must not be taken for an absent one. */
    void allowParameters(List<String> names) {
        query.forEach((name, values) -> {
            if (!names.contains(name) || values.size() > 1) {
                throw ErrorCode.BAD_REQUEST.failure("the query parameter " + Failure.quote(name)
                        + " is unknown or repeated; this path takes "
                        + (names.isEmpty() ? "none" : String.join(", ", names)));
            }
        });
    }
}
