package io.twinlog.server.http;

import io.netty.handler.codec.http.QueryStringDecoder;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Finds the handler for a method and a path. */
final class Router {
    /** @param pattern a path in which {@code {name}} stands for any one part */
    record Route(
            String method,
            List<String> pattern,
            List<String> parameters,
            Function<HttpCall, CompletableFuture<HttpAnswer>> handler) {

        /** The variable parts of the path, or null if it is not this route's. */
        @Nullable
        List<String> match(String[] path) {
            if (path.length != pattern.size()) {
                return null;
            }
            List<String> variables = new ArrayList<>();
            for (int i = 0; i < path.length; i++) {
                if (pattern.get(i).startsWith("{")) {
                    variables.add(QueryStringDecoder.decodeComponent(path[i].replace("+", "%2B")));
                } else if (!pattern.get(i).equals(path[i])) {
                    return null;
                }
            }
            return variables;
        }
    }

    record Match(Route route, HttpCall call) {}

    /** No route has this method and path. */
    static final class NoRoute extends RuntimeException {
        private static final long serialVersionUID = 1;

        /** The methods that the path does take; empty if there is no such path. */
        final String allowed;

        NoRoute(String path, String allowed) {
            super(
                    allowed.isEmpty()
                            ? "there is no path " + Failure.quote(path) + "; /v1/openapi.yaml lists them"
                            : "the path " + Failure.quote(path) + " takes " + allowed,
                    null,
                    false,
                    false);
            this.allowed = allowed;
        }
    }

    private final List<Route> routes = new ArrayList<>();

    void add(
            String method,
            String path,
            Function<HttpCall, CompletableFuture<HttpAnswer>> handler,
            String... parameters) {
        routes.add(new Route(method, List.of(path.split("/", -1)), List.of(parameters), handler));
    }

    List<Route> routes() {
        return routes;
    }

    Match match(String method, String uri, HttpCall.Content content) {
        QueryStringDecoder target =
                QueryStringDecoder.builder().semicolonIsNormalChar(true).build(RequestTarget.escaped(uri));
        String[] path = target.rawPath().split("/", -1);
        List<String> otherMethods = new ArrayList<>();
        try {
            for (Route route : routes) {
                List<String> variables = route.match(path);
                if (variables != null && route.method().equals(method)) {
                    HttpCall call = new HttpCall(variables, target.parameters(), content);
                    call.allowParameters(route.parameters());
                    return new Match(route, call);
                } else if (variables != null) {
                    otherMethods.add(route.method());
                }
            }
        } catch (IllegalArgumentException e) {
            throw ErrorCode.BAD_REQUEST.failure("the URL " + Failure.quote(uri) + " has a bad % escape");
        }
        throw new NoRoute(target.rawPath(), String.join(", ", otherMethods));
    }
}
