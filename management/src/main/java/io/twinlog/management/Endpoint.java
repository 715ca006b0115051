package io.twinlog.management;

import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import io.twinlog.server.services.Operation;
import io.twinlog.server.services.Operation.Effect;
import java.util.List;
import java.util.function.Function;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/**
 * Builds an {@link Operation}.
 *
 * @param request a method and a path
 */
record Endpoint(String name, String request, List<String> parameters, List<String> fields) {
    /** The arguments that the audit trail may show. It cuts a long text short, so those that say whom it concerns come first. */
    private static final List<String> AUDITED = List.of(
            "name",
            "subject",
            "client",
            "tenant",
            "tables",
            "enabled",
            "effect",
            "action",
            "limit",
            "ttlMs",
            "keepOld",
            "roles",
            "names",
            "clientIds",
            "topics",
            "reason");

    /** Each change stays in the audit trail for good, and whole. */
    private static final int MOST_CHARS_OF_A_TENANT = 4096;

    static Endpoint of(String name, String request) {
        return new Endpoint(name, request, List.of(), List.of());
    }

    Endpoint query(String... names) {
        return new Endpoint(
                name,
                request,
                Stream.concat(parameters.stream(), Stream.of(names)).toList(),
                fields);
    }

    Endpoint body(String... names) {
        return new Endpoint(name, request, parameters, List.of(names));
    }

    <T> Operation<T> reading(Class<T> answer, Function<Scope, T> work) {
        return operation(Effect.READS, answer, work);
    }

    <T extends Listing<?>> Operation<T> listing(Class<T> answer, Function<Scope, T> work) {
        return query("limit", "after").reading(answer, work);
    }

    <T> Operation<T> changing(Class<T> answer, Function<Scope, T> work) {
        return operation(fields.contains("password") ? Effect.CHANGES_SECRET : Effect.CHANGES, answer, work);
    }

    private <T> Operation<T> operation(Effect effect, Class<T> answer, Function<Scope, T> work) {
        String[] parts = request.split(" ", -1);
        return new Operation<>(
                name,
                effect,
                new Operation.Route(parts[0], parts[1], query("tables").parameters, fields),
                answer,
                this::audited,
                call -> {
                    Scope scope = Scope.of(call);
                    if (scope.tenant() != null && effect != Effect.READS) {
                        Failure.checkLimit(
                                audited(call.arguments()).length(),
                                MOST_CHARS_OF_A_TENANT,
                                "characters in one change by a tenant");
                    }
                    return work.apply(scope);
                });
    }

    /** A request that did not come over HTTP may have other arguments, which count for nothing. */
    private boolean takes(String argument) {
        return argument.equals("tables")
                || request.contains("{" + argument + "}")
                || parameters.contains(argument)
                || fields.contains(argument);
    }

    private String audited(Input arguments) {
        return AUDITED.stream()
                .filter(this::takes)
                .filter(arguments.node()::has)
                .map(argument -> argument + "=" + arguments.node().get(argument))
                .collect(Collectors.joining(" "));
    }
}
