package io.twinlog.management;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.twinlog.server.services.Operation;
import io.twinlog.server.services.Services;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;

class DescriptionTest {
    @Test
    void theOpenApiFileDescribesExactlyTheOperationsThatANodeFinds() throws IOException {
        JsonNode description;
        try (InputStream in = Services.class.getResourceAsStream("/io/twinlog/server/http/openapi.yaml")) {
            description = new YAMLMapper().readTree(in);
        }
        List<String> described = new ArrayList<>();
        description
                .get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    if (operation.has("tags")) {
                        List<String> parameters = operation
                                .get("parameters")
                                .valueStream()
                                .map(one -> one.has("$ref")
                                        ? description.at(
                                                one.get("$ref").asText().substring(1))
                                        : one)
                                .map(one -> one.get("name").asText())
                                .toList();
                        described.add(method.toUpperCase(Locale.ROOT) + " " + path + " " + parameters);
                    }
                }));

        assertThat(Services.OPERATIONS).map(DescriptionTest::describe).containsExactlyInAnyOrderElementsOf(described);
    }

    private static String describe(Operation<?> operation) {
        List<String> parameters = new ArrayList<>(operation.route().parameters());
        if (operation.effect() == Operation.Effect.CHANGES) {
            parameters.add("Idempotency-Key");
        }
        return operation.route().method() + " " + operation.route().path() + " " + parameters;
    }
}
