package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import com.networknt.schema.Schema;
import com.networknt.schema.SchemaRegistry;
import com.networknt.schema.SpecificationVersion;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.net.http.HttpResponse.BodyHandlers;
import java.time.Duration;
import java.util.HashMap;
import java.util.Locale;
import java.util.Map;
import java.util.stream.Stream;

/** Talks to one node, and checks every answer, and every request that succeeds, against that node's own OpenAPI text. */
final class Http {
    private static final HttpClient CLIENT = HttpClient.newBuilder()
            .version(HttpClient.Version.HTTP_1_1)
            .proxy(HttpClient.Builder.NO_PROXY)
            .build();
    private static final SchemaRegistry SCHEMAS = SchemaRegistry.withDefaultDialect(SpecificationVersion.DRAFT_2020_12);

    record Reply(int status, JsonNode body) {
        JsonNode ok() {
            assertThat(status).as("%s", body).isEqualTo(200);
            return body;
        }

        /** Returns the message. */
        String refused(int expectedStatus, String code) {
            assertThat(status + " " + body.at("/error/code").asText())
                    .as("%s", body)
                    .isEqualTo(expectedStatus + " " + code);
            assertThat(body.at("/error/outcome").asText()).isEqualTo("not_applied");
            return body.at("/error/message").asText();
        }
    }

    private final String address;
    private final String[] headers;
    private final JsonNode description;
    private final Map<JsonNode, Schema> compiled = new HashMap<>();

    /** The headers are names and values in turn. */
    Http(String address, String... headers) {
        this.address = address;
        this.headers = headers;
        try {
            description = new YAMLMapper().readTree(text("/v1/openapi.yaml"));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }

    static JsonNode json(String text) {
        return Json.parse(text).node();
    }

    Reply tx(String steps) {
        return send("POST", "/v1/tx", "{\"steps\": [" + steps + "]}");
    }

    Reply get(String path) {
        return send("GET", path, "");
    }

    String text(String path) {
        return CLIENT.sendAsync(request("GET", path, ""), BodyHandlers.ofString())
                .join()
                .body();
    }

    Reply send(String method, String path, String body) {
        HttpResponse<String> response = CLIENT.sendAsync(request(method, path, body), BodyHandlers.ofString())
                .join();
        Reply reply = new Reply(response.statusCode(), json(response.body()));
        if (reply.status() == 200) {
            JsonNode operation = operation(method, path);
            check(reply.body(), operation.at("/responses/200"));
            if (!body.isEmpty()) {
                check(json(body), operation.get("requestBody"));
            }
        } else {
            check(reply.body(), description.at("/components/responses/Error"));
        }
        return reply;
    }

    /** The events, but for those that only tell of progress. */
    Stream<JsonNode> watch(String query) {
        HttpResponse<Stream<String>> response = CLIENT.sendAsync(
                        request("GET", "/v1/watch?" + query, ""), BodyHandlers.ofLines())
                .join();
        assertThat(response.statusCode()).isEqualTo(200);
        return response.body()
                .map(line -> check(json(line), operation("GET", "/v1/watch").at("/responses/200")))
                .filter(event -> !event.get("type").asText().equals("progress"));
    }

    private HttpRequest request(String method, String path, String body) {
        HttpRequest.Builder request = HttpRequest.newBuilder(URI.create("http://" + address + path))
                .timeout(Duration.ofMinutes(1))
                .method(method, HttpRequest.BodyPublishers.ofString(body));
        return (headers.length == 0 ? request : request.headers(headers)).build();
    }

    private JsonNode operation(String method, String path) {
        return description.get("paths").properties().stream()
                .filter(item -> path.matches(item.getKey().replaceAll("\\{\\w+}", "[^/]+") + "(\\?.*)?"))
                .map(item -> item.getValue().get(method.toLowerCase(Locale.ROOT)))
                .findFirst()
                .orElseThrow();
    }

    private JsonNode check(JsonNode value, JsonNode bodyDescription) {
        JsonNode described = bodyDescription.has("$ref")
                ? description.at(bodyDescription.get("$ref").asText().substring(1))
                : bodyDescription;
        Schema schema = compiled.computeIfAbsent(described.findValue("schema"), reference -> {
            ObjectNode standalone = reference.deepCopy();
            standalone.set("$defs", description.at("/components/schemas"));
            return SCHEMAS.getSchema(standalone.toString().replace("#/components/schemas/", "#/$defs/"));
        });
        assertThat(schema.validate(value)).isEmpty();
        return value;
    }
}
