package io.twinlog.server.http;

import io.netty.channel.group.ChannelGroup;
import io.netty.channel.group.DefaultChannelGroup;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.util.concurrent.ImmediateEventExecutor;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot;
import io.prometheus.metrics.model.snapshots.GaugeSnapshot.GaugeDataPointSnapshot;
import io.prometheus.metrics.model.snapshots.Labels;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Problem;
import io.twinlog.transactions.admission.HeapBudget;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a whole request to its route, and turns whatever goes wrong into an answer. */
final class RequestDispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(RequestDispatcher.class);

    /** HAProxy's health check is an OPTIONS request, for "/" unless it is given a path. */
    private static final Map<String, String> HEALTH_CHECKS =
            Map.of("/", "/v1/ready", "/v1/ready", "/v1/ready", "/v1/live", "/v1/live");

    final Drain drain = new Drain();
    /** Those of all threads that {@link StalledConnections} would close as soon as anybody wants their memory. */
    final ChannelGroup slowReaders = new DefaultChannelGroup(ImmediateEventExecutor.INSTANCE);

    final OperatorRoutes operatorRoutes;

    private final NodeHandle node;
    private final LargeBodies largeBodies;
    private final Router router = new Router();
    private final AtomicInteger unanswered = new AtomicInteger();
    private final Histogram latency = Histogram.builder()
            .name("twinlog_http_request_seconds")
            .help("From the end of an HTTP request to its answer")
            .labelNames("status")
            .classicOnly()
            .classicExponentialUpperBounds(0.000_25, 4, 8)
            .withoutExemplars()
            .build();
    private volatile boolean stopping;

    RequestDispatcher(NodeHandle node, LargeBodies largeBodies) {
        this.node = node;
        this.largeBodies = largeBodies;
        new DataRoutes().addTo(router);
        operatorRoutes = new OperatorRoutes(node, drain, this::metrics);
        operatorRoutes.addTo(router);
        new ServiceRoutes(node).addTo(router);
        ActivityRoutes.addTo(router);
        SiteRoutes.addTo(router);
        StaticFiles.addTo(router);
    }

    private List<MetricSnapshot> metrics() {
        HeapBudget.Http budget = node.workerGroup().budget.http();
        GaugeSnapshot.Builder held =
                GaugeSnapshot.builder().name("twinlog_http_held_bytes").help("Memory that HTTP callers hold");
        Map.of("requests", budget.bodies(), "answers", budget.results())
                .forEach((stage, pool) -> held.dataPoint(GaugeDataPointSnapshot.builder()
                        .labels(Labels.of("stage", stage))
                        .value((double) pool.usedBytes())
                        .build()));
        GaugeSnapshot.Builder slow = GaugeSnapshot.builder()
                .name("twinlog_http_slow_readers")
                .help("HTTP readers that are closed as soon as others want their memory")
                .dataPoint(GaugeDataPointSnapshot.builder()
                        .value(slowReaders.size())
                        .build());
        return List.of(latency.collect(), held.build(), slow.build());
    }

    /** A request that began now might be cut off with its outcome unknown. A refusal can be sent to another node. */
    void refuseNewRequests() {
        stopping = true;
    }

    boolean isStopping() {
        return stopping;
    }

    /** A request counts from its start until its answer has left, or its watch has begun. */
    void countUnanswered(int change) {
        unanswered.addAndGet(change);
    }

    boolean idle() {
        return unanswered.get() == 0;
    }

    /** On the connection's thread. The result never fails, and may complete on any thread. */
    CompletableFuture<HttpAnswer> dispatch(RequestCollector.Complete request, Caller caller) {

        long arrivedNanos = request.arrivedNanos();
        CompletableFuture<HttpAnswer> coming = route(request, caller);
        boolean keyed = caller.isKeyed();
        return coming.handle((routed, error) -> {
            HttpAnswer answer = error == null ? routed : explain(error, keyed);

            int status = answer instanceof HttpAnswer.Whole whole ? whole.status() : 200;
            latency.labelValues(Integer.toString(status))
                    .observe(Unit.nanosToSeconds(System.nanoTime() - arrivedNanos));
            return answer;
        });
    }

    private CompletableFuture<HttpAnswer> route(RequestCollector.Complete request, Caller caller) {
        if (stopping) {
            return CompletableFuture.failedFuture(new Failure(ErrorCode.UNAVAILABLE, "this node is stopping"));
        }
        HttpRequest head = request.head();
        boolean isHealthCheck = head.method().equals(HttpMethod.OPTIONS) && HEALTH_CHECKS.containsKey(head.uri());
        String uri = isHealthCheck ? Objects.requireNonNull(HEALTH_CHECKS.get(head.uri())) : head.uri();
        drain.onRequest(uri, request.arrivedNanos());
        HttpMethod method = isHealthCheck || head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
        try {
            var content = new HttpCall.Content(caller, head, request.body(), largeBodies.parserFor(request.body()));
            Router.Match match = router.match(method.name(), uri, content);
            return match.route().handler().apply(match.call());
        } catch (RuntimeException refusal) {
            return CompletableFuture.failedFuture(refusal);
        }
    }

    HttpAnswer.Whole explain(Throwable error) {
        return explain(error, false);
    }

    /** An error that no node has put its epoch on arose here, so this node counts it and gives it its own. */
    private HttpAnswer.Whole explain(Throwable error, boolean keyed) {
        Throwable cause = TwinlogException.unwrap(error);
        Problem problem = Problem.of(cause).orElseGet(() -> problemOf(cause));
        if (problem.epoch() != 0) {
            return refusal(problem, cause, keyed);
        }
        node.workerGroup().counters.countFailure(problem.code());
        return refusal(problem.inEpoch(node.workerGroup().pong().epoch()), cause, keyed);
    }

    private static Problem problemOf(Throwable error) {
        return switch (error) {
            case Router.NoRoute missing -> new Problem(0, ErrorCode.BAD_REQUEST, String.valueOf(missing.getMessage()));
            case TimeoutException _ -> new Problem(0, ErrorCode.UNAVAILABLE, "this node is too busy to answer");
            default -> {
                LOG.error("an HTTP request failed", error);
                // It may have failed after its commit, so this must not say "not applied".
                yield new Problem(0, ErrorCode.UNKNOWN_OUTCOME, "an internal error; the node's log has more");
            }
        };
    }

    private static HttpAnswer.Whole refusal(Problem problem, Throwable cause, boolean keyed) {
        if (cause instanceof Router.NoRoute missing) {
            return missing.allowed.isEmpty()
                    ? HttpAnswer.json(404, problem.json())
                    : HttpAnswer.json(405, problem.json()).withHeader("allow", missing.allowed);
        }
        boolean mayRepeat = keyed && problem.code() == ErrorCode.UNKNOWN_OUTCOME;
        HttpAnswer.Whole answer =
                HttpAnswer.json(mayRepeat ? 503 : problem.code().httpStatus(), problem.json());
        return problem.code() == ErrorCode.UNAUTHENTICATED ? answer.withHeader("www-authenticate", "Bearer") : answer;
    }
}
