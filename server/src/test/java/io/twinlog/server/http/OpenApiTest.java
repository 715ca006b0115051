package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import io.twinlog.protocol.ErrorCode;
import java.io.IOException;
import java.io.InputStream;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;

/** The bodies are checked against the description by every test that talks to a real node. */
class OpenApiTest {
    private static JsonNode description;

    @BeforeAll
    static void read() throws IOException {
        try (InputStream in = Router.class.getResourceAsStream("openapi.yaml")) {
            description = new YAMLMapper().readTree(in);
        }
    }

    @Test
    void itDescribesExactlyTheRoutes() {
        Router router = new Router();
        new DataRoutes().addTo(router);
        ActivityRoutes.addTo(router);
        SiteRoutes.addTo(router);
        new OperatorRoutes(null, new Drain(), List::of).addTo(router);
        List<String> described = new ArrayList<>();
        description
                .get("paths")
                .forEachEntry((path, item) -> item.forEachEntry((method, operation) -> {
                    // The module management has the routes with a tag, and their test.
                    if (operation.has("responses") && !operation.has("tags")) {
                        List<String> query = operation.path("parameters").findValuesAsText("name");
                        described.add(method.toUpperCase(Locale.ROOT) + " " + path + " " + query);
                    }
                }));

        assertThat(router.routes())
                .map(route -> route.method() + " " + String.join("/", route.pattern()) + " " + route.parameters())
                .containsExactlyInAnyOrderElementsOf(described);
    }

    @Test
    void itListsEveryErrorCode() {
        assertThat(description.at("/components/schemas/Error/properties/error/properties/code/enum"))
                .map(JsonNode::asText)
                .containsExactlyElementsOf(
                        Arrays.stream(ErrorCode.values()).map(ErrorCode::label).toList());
    }
}
