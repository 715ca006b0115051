package io.twinlog.server.http;

import static io.twinlog.server.http.ActivityRoutes.json;

import io.prometheus.metrics.expositionformats.PrometheusTextFormatWriter;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.MetricSnapshots;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.admin.Metrics;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Problem;
import io.twinlog.server.json.Records;
import io.twinlog.server.json.ResultWriter;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.OutputStream;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Function;
import java.util.function.Predicate;
import java.util.function.Supplier;

/** The routes for status, metrics and seats. A node's own status needs no other node, and no client. */
final class OperatorRoutes {
    private static final int LIVE_SECONDS = 10;
    private static final List<String> PUBLIC_METRICS =
            List.of("twinlog_ready", "twinlog_awaited_seat", "twinlog_credentials_unconfirmed");
    private static final Map<String, String> METRICS_HEADERS =
            Map.of("content-type", PrometheusTextFormatWriter.CONTENT_TYPE);

    private final NodeHandle node;
    private final Drain drain;
    private final Supplier<List<MetricSnapshot>> httpMetrics;
    private final OwnStatus ownStatus;
    private final SharedReport<NodeStatus> status;
    private final SharedReport<HttpAnswer> statusAnswer;
    private final SharedReport<HttpAnswer> allMetrics;
    private final SharedReport<HttpAnswer> publicMetrics;

    OperatorRoutes(NodeHandle node, Drain drain, Supplier<List<MetricSnapshot>> httpMetrics) {
        this.node = node;
        this.drain = drain;
        this.httpMetrics = httpMetrics;
        ownStatus = new OwnStatus(node);
        status = new SharedReport<>(ownStatus::get);
        statusAnswer = written(HttpAnswer.JSON_HEADERS, (own, out) -> Json.writeLine(Records.json(own), out));
        allMetrics = written(METRICS_HEADERS, (own, out) -> writeMetrics(own, _ -> true, out));
        publicMetrics = written(METRICS_HEADERS, (own, out) -> writeMetrics(own, PUBLIC_METRICS::contains, out));
    }

    void refreshStatus() {
        ownStatus.refresh();
    }

    void addTo(Router router) {
        router.add("GET", "/v1/live", _ -> live());
        router.add(
                "GET",
                "/v1/ready",
                _ -> status.get()
                        .orTimeout(Gateways.TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
                        .thenApplyAsync(this::ready));
        router.add("GET", "/v1/status", call -> authenticated(call, statusAnswer));
        router.add("GET", "/metrics", this::metrics);
        router.add(
                "GET",
                "/v1/activity",
                call -> json(operator(call).lockManagerStatus().thenApply(NodeStatus::activity)));
        router.add("GET", "/v1/locks", call -> json(operator(call).locks()));
        router.add("GET", "/v1/leases", call -> json(operator(call).leases()));
        router.add("PUT", "/v1/seats", call -> order(call, operator(call)::changeSeats));
        router.add("POST", "/v1/seats/lost", call -> order(call, operator(call)::declareLost));
    }

    private static <T> CompletableFuture<HttpAnswer> order(
            HttpCall call, Function<String, CompletableFuture<T>> order) {
        return json(call.withJson(json -> order.apply(json.node().toString())));
    }

    private static Operator operator(HttpCall call) {
        return new Operator(call.caller().client());
    }

    private static CompletableFuture<HttpAnswer> authenticated(HttpCall call, SharedReport<HttpAnswer> report) {
        call.caller().authenticate();
        return report.get();
    }

    /** With a thousand tables, writing the status out costs more than making it. */
    private SharedReport<HttpAnswer> written(Map<String, String> headers, BiConsumer<NodeStatus, OutputStream> writer) {
        return new SharedReport<>(() -> status.get().thenApplyAsync(own -> {
            ByteArrayOutputStream out = new ByteArrayOutputStream();
            writer.accept(own, out);
            byte[] content = out.toByteArray();
            return new HttpAnswer.Whole(200, headers, HttpAnswer.bodyOf(content), content.length, null);
        }));
    }

    /** It goes through the loop, since a node whose loop is stuck does no work. It asks nothing of disks or other nodes. */
    private CompletableFuture<HttpAnswer> live() {
        return node.onLoop(running -> running.engine().epoch())
                .orTimeout(LIVE_SECONDS, TimeUnit.SECONDS)
                .thenApplyAsync(epoch ->
                        HttpAnswer.json(ResultWriter.answer(epoch, out -> out.writeBooleanField("live", true))));
    }

    private HttpAnswer ready(NodeStatus status) {
        if (!status.ready() || drain.hasBegun()) {
            String why = status.ready() ? "this node is stopping" : status.waitingFor();
            // "Not ready" is the true answer to this request, so it is returned and not counted as a failure.
            return HttpAnswer.json(503, new Problem(status.epoch(), ErrorCode.UNAVAILABLE, why).json());
        }
        return HttpAnswer.json(ResultWriter.answer(status.epoch(), out -> out.writeBooleanField("ready", true)));
    }

    /** A node that cannot judge a token yet gives only what {@code /v1/ready} tells anyone, so that an alert can name whom it awaits. */
    private CompletableFuture<HttpAnswer> metrics(HttpCall call) {
        try {
            return authenticated(call, allMetrics);
        } catch (Failure failure) {
            if (failure.code() != ErrorCode.UNAVAILABLE) {
                throw failure;
            }
            return publicMetrics.get();
        }
    }

    private void writeMetrics(NodeStatus own, Predicate<String> shown, OutputStream out) {
        List<MetricSnapshot> metrics = Metrics.of(own, httpMetrics.get()).stream()
                .filter(metric -> shown.test(metric.getMetadata().getName()))
                .toList();
        try {
            PrometheusTextFormatWriter.create().write(out, new MetricSnapshots(metrics));
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
