package io.twinlog.server.http;

import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The status page and the OpenAPI description. They hold no data, so they need no credential. */
final class StaticFiles {
    private static final String POLICY = "default-src 'self'; img-src data:; frame-ancestors 'none'";

    private StaticFiles() {}

    static void addTo(Router router) {
        add(router, "/", "status.html", "text/html");
        add(router, "/status.css", "status.css", "text/css");
        for (String script : List.of("status.js", "page.js", "plot.js", "tables.js", "activity.js")) {
            add(router, "/" + script, script, "text/javascript");
        }
        add(router, "/v1/openapi.yaml", "openapi.yaml", "application/yaml");
    }

    private static void add(Router router, String path, String resource, String type) {
        try (InputStream in = Objects.requireNonNull(StaticFiles.class.getResourceAsStream(resource), resource)) {
            HttpAnswer file = HttpAnswer.bytes(type + "; charset=utf-8", in.readAllBytes())
                    .withHeader("content-security-policy", POLICY);
            router.add("GET", path, _ -> CompletableFuture.completedFuture(file));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
