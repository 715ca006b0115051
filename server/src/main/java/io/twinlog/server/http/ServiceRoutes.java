package io.twinlog.server.http;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import com.fasterxml.jackson.databind.node.ObjectNode;
import io.twinlog.client.KeyedCall;
import io.twinlog.client.Twinlog;
import io.twinlog.ports.Access;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.json.Input;
import io.twinlog.server.services.Operation;
import io.twinlog.server.services.Services;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;

/** A route for each operation of a service. */
record ServiceRoutes(NodeHandle node) {
    void addTo(Router router) {
        for (Operation<?> operation : Services.OPERATIONS) {
            Operation.Route route = operation.route();
            router.add(
                    route.method(),
                    route.path(),
                    call -> perform(operation, call),
                    route.parameters().toArray(String[]::new));
        }
    }

    private CompletableFuture<HttpAnswer> perform(Operation<?> operation, HttpCall call) {
        Twinlog client = call.caller().client();
        Access caller = call.caller().access();
        Function<Twinlog, KeyedCall> keyed = operation.effect() == Operation.Effect.READS ? null : call.keyed();
        if (keyed != null && operation.effect() == Operation.Effect.CHANGES_SECRET) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "a request with a password takes no Idempotency-Key, since its record would give the password away");
        }
        Function<Input, CompletableFuture<String>> withBody = body -> {
            Input arguments = argumentsOf(operation.route(), call, body);
            Function<Twinlog, CompletableFuture<String>> work =
                    db -> node.services().perform(operation, caller, db, arguments);
            return keyed == null ? work.apply(client) : keyed.apply(client).callAsync(work);
        };
        return (call.content().body().length == 0
                        ? withBody.apply(Input.root(JsonNodeFactory.instance.objectNode()))
                        : call.withJson(withBody))
                .thenApply(json -> {
                    byte[] line = (json.strip() + "\n").getBytes(UTF_8);
                    // An answer that holds bytes may be made again, which no change must be. Those are short.
                    long held = operation.effect() == Operation.Effect.READS ? line.length : 0;
                    return new HttpAnswer.Whole(200, HttpAnswer.JSON_HEADERS, HttpAnswer.bodyOf(line), held, null);
                });
    }

    private static Input argumentsOf(Operation.Route route, HttpCall call, Input body) {
        ObjectNode arguments = (ObjectNode) body.allowOnly(route.fields()).node();
        call.query().forEach((name, values) -> arguments.put(name, values.getFirst()));
        List<String> variables = Stream.of(route.path().split("/", -1))
                .filter(part -> part.startsWith("{"))
                .toList();
        for (int i = 0; i < variables.size(); i++) {
            arguments.put(variables.get(i).substring(1, variables.get(i).length() - 1), call.variable(i));
        }
        return Input.root(arguments);
    }
}
