package io.twinlog.server.http;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpVersion;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;

class ConnectionLimitTest {
    private static final int LIMIT = 64;

    private final ConnectionLimit places = new ConnectionLimit(LIMIT, () -> 0);

    private void setUp(EmbeddedChannel channel) {
        channel.pipeline().addLast(places.watcherOf(channel));
        channel.runPendingTasks();
    }

    @Test
    void aFloodThatIsAcceptedFasterThanItIsSetUpDisplacesOnlyItself() {
        EmbeddedChannel caller = new EmbeddedChannel();
        assertThat(places.admit(caller)).isTrue();
        setUp(caller);
        caller.writeInbound(new DefaultFullHttpRequest(HttpVersion.HTTP_1_1, HttpMethod.GET, "/"));
        caller.writeOutbound(new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.OK));

        List<EmbeddedChannel> flood = Stream.generate(EmbeddedChannel::new)
                .limit(2 * LIMIT)
                .filter(places::admit)
                .toList();
        flood.forEach(this::setUp);
        caller.runPendingTasks();

        assertThat(caller.isOpen()).isTrue();
        assertThat(flood.getFirst().isOpen()).isFalse();
        assertThat(places.admit(new EmbeddedChannel())).isTrue();
    }
}
