package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpVersion;
import io.twinlog.ports.Authenticator;
import java.lang.reflect.Proxy;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeoutException;
import org.junit.jupiter.api.Test;

class OperatorRoutesTest {
    private final NodeHandle busyNode = (NodeHandle) Proxy.newProxyInstance(
            getClass().getClassLoader(),
            new Class<?>[] {NodeHandle.class},
            (_, method, _) -> method.getName().equals("status") ? new CompletableFuture<>() : Authenticator.OPEN);

    private final Router router = new Router();

    @SuppressWarnings("NullAway") // These routes need no client.
    private CompletableFuture<HttpAnswer> get(String path) {
        HttpRequest head = new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, path);
        Caller caller = new Caller(new Gateways(busyNode, null, null, null, 1), head, System.nanoTime(), () -> true);
        Router.Match match = router.match("GET", path, new HttpCall.Content(caller, head, new byte[0], null));
        return match.route().handler().apply(match.call());
    }

    @Test
    void reportsWaitForABusyNodeLongerThanAProbeDoes() {
        new OperatorRoutes(busyNode, new Drain(), List::of).addTo(router);
        List<CompletableFuture<HttpAnswer>> reports = List.of(get("/v1/status"), get("/metrics"));

        assertThatThrownBy(get("/v1/ready")::join).hasCauseInstanceOf(TimeoutException.class);

        assertThat(reports).noneMatch(CompletableFuture::isDone);
    }
}
