package io.twinlog.server.http;

import io.twinlog.client.Tables;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.ResultWriter;
import io.twinlog.server.json.SchemaJson;
import io.twinlog.server.json.Templates;
import io.twinlog.server.json.Transactions;
import io.twinlog.server.json.WatchLines;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;

/** The routes for tables, transactions, leases and watches. */
final class DataRoutes {
    private final Templates templates = new Templates();

    void addTo(Router router) {
        router.add("POST", "/v1/tx", this::transact);
        router.add("GET", "/v1/tables", call -> describe(call, SchemaJson::schemaFields));
        router.add(
                "GET",
                "/v1/tables/{table}",
                call -> describe(call, schema -> SchemaJson.tableFields(schema.table(call.variable(0)))));
        router.add("PUT", "/v1/tables/{table}", this::createTable);
        router.add("DELETE", "/v1/tables/{table}", call -> done(tables(call).dropAsync(call.variable(0))));
        router.add("PUT", "/v1/tables/{table}/indexes/{index}", this::createIndex);
        router.add(
                "DELETE",
                "/v1/tables/{table}/indexes/{index}",
                call -> done(tables(call).dropIndexAsync(call.variable(0), call.variable(1))));
        router.add("POST", "/v1/leases", this::grantLease);
        router.add("POST", "/v1/leases/{lease}/renew", this::renewLease);
        router.add(
                "DELETE",
                "/v1/leases/{lease}",
                call -> done(client(call).leases().endAsync(lease(call))));
        router.add("GET", "/v1/watch", this::watch, "table", "after", "prefix");
    }

    private CompletableFuture<Answer> transact(HttpCall call) {
        Caller caller = call.caller();
        return new Transactions(
                        caller.untimedClient(), templates, call.content().parser(), caller.deadline())
                .run(call.content().body())
                .thenApply(Answer::of);
    }

    /** It describes the schema that all callers share, which the read has brought up to date. */
    private CompletableFuture<Answer> describe(HttpCall call, Function<Schema, Json.Output> fields) {
        Twinlog client = client(call);
        return client.tables()
                .schemaAsync()
                .thenApply(_ -> Answer.json(ResultWriter.answer(
                        client.epoch(), fields.apply(client.tables().lastKnownSchema()))));
    }

    private CompletableFuture<Answer> createTable(HttpCall call) {
        Tables tables = tables(call);
        return done(call.withJson(json -> tables.createAsync(SchemaJson.readTable(call.variable(0), json))));
    }

    private CompletableFuture<Answer> createIndex(HttpCall call) {
        Tables tables = tables(call);
        return done(call.withJson(
                json -> tables.startIndexAsync(call.variable(0), SchemaJson.readIndex(call.variable(1), json))));
    }

    private CompletableFuture<Answer> grantLease(HttpCall call) {
        Twinlog client = client(call);
        return call.withJson(json -> {
            Duration ttl = Duration.ofMillis(json.allowOnly(List.of("ttlMs"))
                    .field("ttlMs")
                    .integer(Limits.LEASE_MIN_TTL_MS, Limits.LEASE_MAX_TTL_MS));
            return client.leases().grantAsync(ttl).thenApply(lease -> Answer.json(ResultWriter.lease(lease, ttl)));
        });
    }

    private CompletableFuture<Answer> renewLease(HttpCall call) {
        Twinlog client = client(call);
        LeaseId lease = lease(call);
        return client.leases().renewAsync(lease).thenApply(ttl -> Answer.json(ResultWriter.lease(lease, ttl)));
    }

    private CompletableFuture<Answer> watch(HttpCall call) {
        Twinlog client = client(call);
        String table = call.parameter("table");
        String prefix = call.parameter("prefix");
        String after = call.parameter("after");
        if (table == null) {
            throw ErrorCode.BAD_REQUEST.failure("name the table to watch: /v1/watch?table=NAME");
        }
        return WatchLines.open(
                        client,
                        table,
                        prefix == null ? null : Json.parse(prefix),
                        after == null ? null : Version.parse(after))
                .thenApply(Answer.Lines::new);
    }

    private static LeaseId lease(HttpCall call) {
        return LeaseId.parse(call.variable(0));
    }

    private static Twinlog client(HttpCall call) {
        return call.caller().client();
    }

    private static Tables tables(HttpCall call) {
        return client(call).tables();
    }

    private static CompletableFuture<Answer> done(CompletableFuture<Version> change) {
        return change.thenApply(version -> Answer.json(ResultWriter.answer(version)));
    }
}
