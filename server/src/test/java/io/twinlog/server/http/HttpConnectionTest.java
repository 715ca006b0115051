package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.util.ReferenceCountUtil;
import io.twinlog.node.activity.Activity;
import io.twinlog.server.activity.HttpClients;
import io.twinlog.server.runtime.SystemClock;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.admission.Allowance;
import io.twinlog.transactions.admission.MemoryPool;
import java.lang.reflect.Proxy;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class HttpConnectionTest {
    private final List<ChannelPromise> unsent = new ArrayList<>();
    private final EmbeddedChannel channel = new EmbeddedChannel(new ChannelOutboundHandlerAdapter() {
        @Override
        public void write(ChannelHandlerContext context, Object part, ChannelPromise promise) {
            ReferenceCountUtil.release(part);
            unsent.add(promise);
        }
    });

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    @SuppressWarnings("NullAway") // A static file needs no node.
    void aStopWaitsUntilTheAnswerHasLeftOrItsReaderHasGone(boolean isRead) {
        NodeHandle node = (NodeHandle) Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {NodeHandle.class}, (_, _, _) -> null);
        MemoryPool pool = new MemoryPool(1 << 24);
        RequestDispatcher dispatcher = new RequestDispatcher(node, new LargeBodies(new AdmissionQueue(null, 1)));
        var parts = new HttpConnection.Parts(
                new HalfClose(),
                new RequestDecoder(pool),
                new Allowance(pool, pool.beside(), _ -> true),
                new AnswerWriter(channel, pool, dispatcher::explain),
                new HttpClients(new Activity(new SystemClock())).add(channel));
        channel.pipeline().addFirst(parts.halfClose()).addLast(new HttpConnection(channel, parts, dispatcher, null));

        channel.writeInbound(new RequestCollector.Complete(
                new DefaultHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/page.js"),
                new byte[0],
                System.nanoTime()));
        channel.runPendingTasks();
        assertThat(unsent).hasSize(1);
        assertThat(dispatcher.idle()).isFalse();

        var _ = isRead ? unsent.getFirst().setSuccess() : channel.close();
        channel.runPendingTasks();
        assertThat(dispatcher.idle()).isTrue();
    }
}
