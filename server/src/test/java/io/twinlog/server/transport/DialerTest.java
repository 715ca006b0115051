package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.EventLoopGroup;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class DialerTest {
    /** A killed node's own clients outlive it for a moment, and an exception would lose the calls that they were sending. */
    @Test
    void aDialAfterTheCloseGetsNoAnswer() {
        EventLoopGroup threads = Sockets.threads("test", 1);
        CompletableFuture<Dialer.Result> result = new CompletableFuture<>();
        Dialer dialer = new Dialer(null);
        dialer.close();
        try {
            dialer.dial("no address", threads.next(), _ -> new ChannelInboundHandlerAdapter(), result::complete);

            assertThat(result).succeedsWithin(Duration.ofSeconds(30)).isEqualTo(Dialer.Result.NO_ANSWER);
        } finally {
            var _ = threads.shutdownGracefully();
        }
    }
}
