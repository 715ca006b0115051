package io.twinlog.server.http;

import io.twinlog.client.Columns;
import io.twinlog.client.KeyedCall;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.LeaseId;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.JsonTransactions;
import io.twinlog.server.json.ResultWriter;
import io.twinlog.server.json.SchemaJson;
import io.twinlog.server.json.Templates;
import io.twinlog.server.json.ValueJson;
import io.twinlog.server.json.WatchLines;
import java.time.Duration;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** The routes for tables, transactions, leases and watches. */
final class DataRoutes {
    private final Templates templates = new Templates();

    /** A write that is no transaction. It yields its answer. */
    private interface Write {
        CompletableFuture<Json.Output> start(Twinlog client, HttpCall call);
    }

    void addTo(Router router) {
        router.add("POST", "/v1/tx", this::transact);
        router.add("GET", "/v1/tables", call -> describe(call, SchemaJson::schemaFields));
        router.add(
                "GET",
                "/v1/tables/{table}",
                call -> describe(call, schema -> SchemaJson.tableFields(schema.table(call.variable(0)))));
        add(router, "PUT", "/v1/tables/{table}", this::createTable);
        add(router, "PATCH", "/v1/tables/{table}", this::changeTable);
        add(
                router,
                "DELETE",
                "/v1/tables/{table}",
                (db, call) -> done(db.tables().dropAsync(call.variable(0))));
        add(router, "PUT", "/v1/tables/{table}/indexes/{index}", this::createIndex);
        add(
                router,
                "DELETE",
                "/v1/tables/{table}/indexes/{index}",
                (db, call) -> done(db.tables().dropIndexAsync(call.variable(0), call.variable(1))));
        add(router, "POST", "/v1/leases", this::grantLease);
        // A renewal's answer says that the lease lasts from now on, so it is never one that a key has kept.
        router.add(
                "POST",
                "/v1/leases/{lease}/renew",
                call -> renewLease(client(call), call).thenApply(HttpAnswer::json));
        add(
                router,
                "DELETE",
                "/v1/leases/{lease}",
                (db, call) -> done(db.leases().endAsync(lease(call))));
        router.add(
                "GET",
                "/v1/watch",
                this::watch,
                "table",
                "tables",
                "after",
                "prefix",
                "startsWith",
                "matchesFilter",
                "matchesTopic",
                "present");
    }

    private static void add(Router router, String method, String path, Write write) {
        router.add(method, path, call -> {
            Twinlog client = client(call);
            Function<Twinlog, KeyedCall> keyed = call.keyed();
            if (keyed == null) {
                return write.start(client, call).thenApply(HttpAnswer::json);
            }
            return keyed.apply(client)
                    .callAsync(patient -> write.start(patient, call).thenApply(Json::text))
                    .thenApply(text -> HttpAnswer.json(out -> out.writeRawValue(text.strip())));
        });
    }

    private CompletableFuture<HttpAnswer> transact(HttpCall call) {
        Caller caller = call.caller();
        return new JsonTransactions(
                        caller.untimedClient(),
                        caller::untimedWriter,
                        templates,
                        call.content().parser(),
                        caller.deadline(),
                        call.keyed())
                .run(call.content().body())
                .thenApply(HttpAnswer::of);
    }

    /** It describes the schema that all callers share, which the read has brought up to date. */
    private CompletableFuture<HttpAnswer> describe(HttpCall call, Function<Schema, Json.Output> fields) {
        Twinlog client = client(call);
        return client.tables()
                .schemaAsync()
                .thenCompose(_ -> epochOf(client))
                .thenApply(epoch -> HttpAnswer.json(
                        ResultWriter.answer(epoch, fields.apply(client.tables().lastKnownSchema()))));
    }

    /** A client knows only the epochs of primaries. */
    private static CompletableFuture<Long> epochOf(Twinlog client) {
        OptionalLong known = client.lastKnownEpoch();
        return known.isPresent()
                ? CompletableFuture.completedFuture(known.getAsLong())
                : client.staleReads().versionAsync().thenApply(Version::epoch);
    }

    private CompletableFuture<Json.Output> createTable(Twinlog db, HttpCall call) {
        return done(call.withJson(json -> db.tables().createAsync(SchemaJson.readTable(call.variable(0), json))));
    }

    private CompletableFuture<Json.Output> changeTable(Twinlog db, HttpCall call) {
        return done(call.withJson(json -> db.tables().changeAsync(call.variable(0), SchemaJson.readChange(json))));
    }

    private CompletableFuture<Json.Output> createIndex(Twinlog db, HttpCall call) {
        return done(call.withJson(
                json -> db.tables().startIndexAsync(call.variable(0), SchemaJson.readIndex(call.variable(1), json))));
    }

    private CompletableFuture<Json.Output> grantLease(Twinlog db, HttpCall call) {
        return call.withJson(json -> {
            Duration ttl = Duration.ofMillis(json.allowOnly(List.of("ttlMs"))
                    .field("ttlMs")
                    .integer(Limits.LEASE_MIN_TTL_MS, Limits.LEASE_MAX_TTL_MS));
            return db.leases().grantAsync(ttl).thenApply(lease -> ResultWriter.lease(lease, ttl));
        });
    }

    private CompletableFuture<Json.Output> renewLease(Twinlog db, HttpCall call) {
        LeaseId lease = lease(call);
        return db.leases().renewAsync(lease).thenApply(ttl -> ResultWriter.lease(lease, ttl));
    }

    private CompletableFuture<HttpAnswer> watch(HttpCall call) {
        Twinlog client = client(call);
        String table = call.parameter("table");
        String prefix = call.parameter("prefix");
        Version after = Optional.ofNullable(call.parameter("after"))
                .map(Version::parseCursor)
                .orElse(null);
        String tables = call.parameter("tables");
        boolean selects = Stream.of("startsWith", "matchesFilter", "matchesTopic", "present")
                .anyMatch(name -> call.parameter(name) != null);
        if (tables != null && (table != null || prefix != null)) {
            throw ErrorCode.BAD_REQUEST.failure("a watch of several tables takes neither table nor prefix");
        } else if (tables != null && selects) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "a watch of several tables takes all of their changes, and no present rows");
        } else if (tables != null) {
            return WatchLines.open(client, List.of(tables.split(",", -1)), after)
                    .thenApply(HttpAnswer.Lines::new);
        }
        if (table == null) {
            throw ErrorCode.BAD_REQUEST.failure("name the table to watch: /v1/watch?table=NAME");
        } else if (selects) {
            return client.tables()
                    .schemaAsync()
                    .thenCompose(schema -> watchChosen(call, schema.table(table), after))
                    .thenApply(HttpAnswer.Lines::new);
        }
        return WatchLines.open(client, table, prefix == null ? null : Json.parse(prefix), after)
                .thenApply(HttpAnswer.Lines::new);
    }

    private static CompletableFuture<WatchLines> watchChosen(HttpCall call, Table table, @Nullable Version after) {
        Function<String, Columns> given = name -> {
            String object = call.parameter(name);
            if (object != null && !object.strip().startsWith("{")) {
                throw ErrorCode.BAD_REQUEST.failure("%s is a JSON object of columns, such as {\"%s\": ...}, not %s"
                        .formatted(name, table.columnAt(0).name(), Failure.quote(object)));
            }
            return object == null ? Columns.NONE : ValueJson.toColumns(Json.parse(object), table);
        };
        Scan rows = Scan.of(table.name())
                .prefix(given.apply("prefix"))
                .startsWith(given.apply("startsWith"))
                .matchesFilter(given.apply("matchesFilter"))
                .matchesTopic(given.apply("matchesTopic"));
        String present = call.parameter("present");
        return WatchLines.open(
                client(call),
                rows,
                after,
                present != null && Json.parse(present).bool());
    }

    private static LeaseId lease(HttpCall call) {
        return LeaseId.parse(call.variable(0));
    }

    private static Twinlog client(HttpCall call) {
        return call.caller().client();
    }

    private static CompletableFuture<Json.Output> done(CompletableFuture<Version> change) {
        return change.thenApply(ResultWriter::answer);
    }
}
