package io.twinlog.server.http;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static org.assertj.core.api.Assertions.assertThat;

import io.netty.buffer.Unpooled;
import io.netty.channel.embedded.EmbeddedChannel;
import io.netty.handler.codec.http.HttpRequest;
import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.transactions.admission.MemoryPool;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class TokenGateTest implements Authenticator {
    private boolean unsure = true;

    @Override
    public Access admit(String token, Runnable onRevoked) {
        return Access.OPEN;
    }

    @Override
    public boolean isUnsureOf(String token) {
        return unsure && token.equals("new");
    }

    @ParameterizedTest
    @ValueSource(booleans = {true, false})
    void requestsWaitInOrderUntilTheNodeIsSureOrItsPatienceEnds(boolean staysUnsure) {
        RequestDecoder decoder = new RequestDecoder(new MemoryPool(1 << 24));
        EmbeddedChannel channel = new EmbeddedChannel(decoder, new TokenGate(decoder, this));
        channel.freezeTime();
        channel.writeInbound(Unpooled.copiedBuffer(
                "GET /a HTTP/1.1\r\nAuthorization: Bearer new\r\n\r\nGET /b HTTP/1.1\r\n\r\n", US_ASCII));
        pass(channel, 5);
        assertThat(channel.inboundMessages()).isEmpty();

        unsure = staysUnsure;
        pass(channel, staysUnsure ? TokenGate.MOST_LOOKS : 1);
        assertThat(channel.inboundMessages())
                .extracting(part -> part instanceof HttpRequest head ? head.uri() : "end")
                .containsExactly("/a", "end", "/b", "end");
    }

    private static void pass(EmbeddedChannel channel, int looks) {
        for (int look = 0; look < looks; look++) {
            channel.advanceTimeBy(TokenGate.LOOK_MILLIS, TimeUnit.MILLISECONDS);
            channel.runPendingTasks();
        }
    }
}
