package io.twinlog.server.activity;

import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.node.activity.ClientId;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.OwnActivity;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiFunction;

/**
 * Asks every seat what it is doing, and merges the answers, for HTTP and the command line alike. Nobody has a list of the read
 * replicas, so one is asked only if it answers the client's own questions. An empty credential stands for all.
 */
public record ActivityReports(Twinlog client) {
    /** A node that takes longer is named as missing. */
    private static final Duration PATIENCE = Duration.ofMillis(1500);

    public CompletableFuture<Top> top(String credential, int limit) {
        check(limit, Top.MOST_LINES);
        return askAll(
                OwnActivity.TOP,
                Map.of("credential", credential),
                Top.class,
                (parts, missing) -> Top.merge(parts, missing, limit));
    }

    public CompletableFuture<SlowLog> slowCalls(String credential, long overMs, int limit) {
        check(limit, SlowLog.MOST_LINES);
        return askAll(
                OwnActivity.SLOW_CALLS,
                Map.of("credential", credential, "overMs", Math.max(0, overMs), "limit", limit),
                SlowLog.class,
                (parts, missing) -> SlowLog.merge(parts, missing, limit));
    }

    public CompletableFuture<ClientList> clients(String credential, int limit) {
        check(limit, ClientList.MOST_LINES);
        return askAll(
                OwnActivity.CLIENTS,
                Map.of("credential", credential, "limit", limit),
                ClientList.class,
                (parts, missing) -> ClientList.merge(parts, missing, limit));
    }

    /** It says false if the connection had ended already. */
    public CompletableFuture<ActivityActions.Closed> close(String id) {
        String name = ClientId.parse(id).node();
        return new Operator(client).status().thenCompose(status -> {
            Twinlog node = nodesOf(status).get(name);
            if (node == null) {
                throw ErrorCode.BAD_REQUEST.failure(
                        "there is no seat " + Failure.quote(name) + "; if it is a read replica, connect to it");
            }
            return ask(node, ActivityActions.CLOSE_CLIENT, Map.of("client", id), ActivityActions.Closed.class);
        });
    }

    static void check(int limit, int most) {
        if (limit < 1 || limit > most) {
            throw ErrorCode.BAD_REQUEST.failure("the limit is " + limit + "; it must be from 1 to " + most);
        }
    }

    private Map<String, Twinlog> nodesOf(NodeStatus status) {
        Map<String, Twinlog> nodes = new TreeMap<>(Map.of(status.node(), client));
        status.seats().forEach(seat -> nodes.put(seat.name(), client.onNode(seat.address())));
        return nodes;
    }

    private <T> CompletableFuture<T> askAll(
            String action, Map<String, Object> wish, Class<T> type, BiFunction<List<T>, Map<String, String>, T> merge) {
        return new Operator(client).status().thenCompose(status -> {
            Map<String, CompletableFuture<T>> asked = new TreeMap<>();
            nodesOf(status)
                    .forEach((name, node) -> asked.put(name, ask(node.withTimeout(PATIENCE), action, wish, type)));
            return CompletableFuture.allOf(asked.values().toArray(CompletableFuture<?>[]::new))
                    .handleAsync((_, error) -> {
                        List<T> parts = new ArrayList<>();
                        Map<String, String> missing = new TreeMap<>();
                        asked.forEach((name, answer) -> {
                            if (answer.isCompletedExceptionally()) {
                                missing.put(
                                        name,
                                        String.valueOf(TwinlogException.unwrap(answer.exceptionNow())
                                                .getMessage()));
                            } else {
                                parts.add(answer.join());
                            }
                        });
                        return parts.isEmpty()
                                ? asked.values().iterator().next().join()
                                : merge.apply(parts, missing);
                    });
        });
    }

    static <T> CompletableFuture<T> ask(Twinlog node, String action, Object wish, Class<T> type) {
        return node.adminAsync(action, Json.text(Records.json(wish))).thenApplyAsync(json -> Records.read(json, type));
    }
}
