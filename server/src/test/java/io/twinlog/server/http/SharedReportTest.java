package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.twinlog.ports.Authenticator;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SharedReportTest {
    private final List<CompletableFuture<String>> begun = new ArrayList<>();
    private final SharedReport<String> report = new SharedReport<>(() -> {
        begun.add(new CompletableFuture<>());
        return begun.getLast();
    });

    @Test
    void thoseWhoAskMeanwhileShareTheNextReportEvenAfterAFailure() {
        CompletableFuture<String> first = report.get();
        List<CompletableFuture<String>> later =
                Stream.generate(report::get).limit(1000).toList();
        later.getFirst().cancel(false);

        begun.getFirst().completeExceptionally(new IllegalStateException("the loop is stuck"));
        assertThat(first).isCompletedExceptionally();
        assertThat(later.getLast()).isNotDone();

        begun.getLast().complete("second");
        assertThat(later.getLast()).isCompletedWithValue("second");
        assertThat(begun).hasSize(2);
    }

    @ParameterizedTest
    @ValueSource(strings = {"/metrics", "/v1/status", "/v1/ready"})
    void aFloodOfRequestsGivesTheLoopOneStatusToMakeAtATime(String path) {
        AtomicInteger asked = new AtomicInteger();
        NodeHandle node = (NodeHandle) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeHandle.class}, (_, method, _) -> {
                    if (!method.getName().equals("status")) {
                        return Authenticator.OPEN;
                    }
                    asked.incrementAndGet();
                    return new CompletableFuture<>();
                });
        Router router = new Router();
        new OperatorRoutes(node, new Drain(), List::of).addTo(router);
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
        Caller caller = new Caller(new Gateways(node, null, null, null, 1), head, System.nanoTime(), () -> true);
        Router.Match match = router.match("GET", path, new HttpCall.Content(caller, head, new byte[0], Runnable::run));

        for (int i = 0; i < 1000; i++) {
            assertThat(match.route().handler().apply(match.call())).isNotDone();
        }

        assertThat(asked).hasValue(1);
    }
}
