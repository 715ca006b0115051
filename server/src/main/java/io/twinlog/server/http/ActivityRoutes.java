package io.twinlog.server.http;

import io.twinlog.node.watches.AuditReads;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Version;
import io.twinlog.server.activity.ActivityReports;
import io.twinlog.server.activity.Audit;
import io.twinlog.server.json.Records;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;

/** The routes that say who is doing what, and who did what. */
final class ActivityRoutes {
    private static final String CREDENTIAL = "credential";
    private static final String LIMIT = "limit";
    private static final int TOP_LINES = 10;
    private static final int LINES = 100;

    private ActivityRoutes() {}

    static void addTo(Router router) {
        router.add(
                "GET",
                "/v1/top",
                call -> json(reports(call).top(text(call, CREDENTIAL), number(call, LIMIT, TOP_LINES))),
                CREDENTIAL,
                LIMIT);
        router.add(
                "GET",
                "/v1/slow-calls",
                call -> json(reports(call)
                        .slowCalls(text(call, CREDENTIAL), number(call, "overMs", 0), number(call, LIMIT, LINES))),
                CREDENTIAL,
                "overMs",
                LIMIT);
        router.add(
                "GET",
                "/v1/clients",
                call -> json(reports(call).clients(text(call, CREDENTIAL), number(call, LIMIT, LINES))),
                CREDENTIAL,
                LIMIT);
        router.add("DELETE", "/v1/clients/{client}", call -> json(reports(call).close(call.variable(0))));
        router.add(
                "GET", "/v1/audit", ActivityRoutes::audit, "since", "after", "actionsOnly", CREDENTIAL, "table", LIMIT);
    }

    private static CompletableFuture<HttpAnswer> audit(HttpCall call) {
        Audit audit = new Audit(call.caller().client());
        String since = call.parameter("since");
        String after = call.parameter("after");
        String actionsOnly = Objects.requireNonNullElse(call.parameter("actionsOnly"), "false");
        if (!List.of("true", "false").contains(actionsOnly)) {
            throw ErrorCode.BAD_REQUEST.failure("actionsOnly is true or false, not " + Failure.quote(actionsOnly));
        }
        return json(audit.read(new AuditReads.Query(
                after == null ? Version.ZERO : Version.parse(after),
                since == null ? 0 : Audit.parseSince(since, System.currentTimeMillis()),
                actionsOnly.equals("true"),
                text(call, CREDENTIAL),
                text(call, "table"),
                number(call, LIMIT, LINES))));
    }

    private static ActivityReports reports(HttpCall call) {
        return new ActivityReports(call.caller().client());
    }

    private static String text(HttpCall call, String name) {
        return Objects.requireNonNullElse(call.parameter(name), "");
    }

    private static int number(HttpCall call, String name, int otherwise) {
        String text = call.parameter(name);
        if (text != null && !text.matches("[0-9]{1,9}")) {
            throw ErrorCode.BAD_REQUEST.failure(
                    name + " is a whole number of up to nine digits, not " + Failure.quote(text));
        }
        return text == null ? otherwise : Integer.parseInt(text);
    }

    static <T> CompletableFuture<HttpAnswer> json(CompletableFuture<T> coming) {
        return coming.thenApplyAsync(value -> HttpAnswer.json(Records.json(value)));
    }
}
