package io.twinlog.server.http;

import io.netty.buffer.ByteBufUtil;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.prometheus.metrics.core.metrics.Histogram;
import io.prometheus.metrics.model.snapshots.MetricSnapshot;
import io.prometheus.metrics.model.snapshots.Unit;
import io.twinlog.client.TwinlogException;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Problem;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.concurrent.atomic.AtomicInteger;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Takes a whole request to its route, and turns whatever goes wrong into an answer. */
final class Dispatcher {
    private static final Logger LOG = LoggerFactory.getLogger(Dispatcher.class);
    private static final String BEARER = "Bearer ";

    private final NodeHandle node;
    private final Capacity capacity;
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

    Dispatcher(NodeHandle node, Gateways gateways, Capacity capacity) {
        this.node = node;
        this.capacity = capacity;
        new DataRoutes(gateways).addTo(router);
        new OperatorRoutes(node, gateways, () -> List.<MetricSnapshot>of(latency.collect())).addTo(router);
        StaticFiles.addTo(router);
    }

    /** A request that began now might be cut off with its outcome unknown. A refusal can be sent to another node. */
    void refuseNewRequests() {
        stopping = true;
    }

    boolean idle() {
        return unanswered.get() == 0;
    }

    /** Takes over the request's body. The result never fails. */
    CompletableFuture<Answer> dispatch(RequestCollector.Complete request) {
        long start = System.nanoTime();
        unanswered.incrementAndGet();
        return capacity.run(request.body().readableBytes(), () -> route(request))
                .exceptionallyCompose(this::explain)
                .thenApply(answer -> {
                    request.dropBody();
                    unanswered.decrementAndGet();
                    int status = answer instanceof Answer.Whole whole ? whole.status() : 200;
                    latency.labelValues(Integer.toString(status))
                            .observe(Unit.nanosToSeconds(System.nanoTime() - start));
                    return answer;
                });
    }

    private CompletableFuture<Answer> route(RequestCollector.Complete request) {
        if (stopping) {
            return CompletableFuture.failedFuture(new Failure(ErrorCode.UNAVAILABLE, "this node is stopping"));
        }
        HttpRequest head = request.head();
        HttpMethod method = head.method().equals(HttpMethod.HEAD) ? HttpMethod.GET : head.method();
        Router.Match match = router.match(method.name(), head.uri(), token(head), ByteBufUtil.getBytes(request.body()));
        return match.route().handler().apply(match.call());
    }

    static String token(HttpRequest request) {
        String header = request.headers().get(HttpHeaderNames.AUTHORIZATION, "");
        return header.regionMatches(true, 0, BEARER, 0, BEARER.length())
                ? header.substring(BEARER.length()).strip()
                : "";
    }

    /** An error that no node has put its epoch on gets this node's. */
    CompletableFuture<Answer> explain(Throwable error) {
        Throwable cause = TwinlogException.unwrap(error);
        Problem problem = Problem.of(cause).orElseGet(() -> problemOf(cause));
        if (problem.epoch() != 0) {
            return CompletableFuture.completedFuture(refusal(problem, cause));
        }
        return node.onLoop(running -> running.engine().epoch())
                .orTimeout(1, TimeUnit.SECONDS)
                .handleAsync((epoch, stuck) -> refusal(stuck == null ? problem.inEpoch(epoch) : problem, cause));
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

    private static Answer refusal(Problem problem, Throwable cause) {
        if (cause instanceof Router.NoRoute missing) {
            return missing.allowed.isEmpty()
                    ? Answer.json(404, problem.json())
                    : Answer.json(405, problem.json()).withHeader("allow", missing.allowed);
        }
        Answer.Whole answer = Answer.json(problem.code().httpStatus(), problem.json());
        return problem.code() == ErrorCode.UNAUTHENTICATED ? answer.withHeader("www-authenticate", "Bearer") : answer;
    }
}
