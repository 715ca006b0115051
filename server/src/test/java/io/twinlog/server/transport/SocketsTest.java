package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.util.concurrent.FastThreadLocal;
import java.net.InetAddress;
import java.nio.channels.SocketChannel;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketsTest {
    @Test
    void aListenerEmptiesTheKernelsQueueInOnePass() throws Exception {
        AtomicInteger accepted = new AtomicInteger();
        CompletableFuture<Integer> inFirstPass = new CompletableFuture<>();
        EventLoopGroup thread = Sockets.threads("acceptor", 1);
        try {
            Channel listener = new ServerBootstrap()
                    .group(thread)
                    .channel(Sockets.serverChannel())
                    .option(ChannelOption.AUTO_READ, false)
                    .option(ChannelOption.RECVBUF_ALLOCATOR, Sockets.acceptingUpTo(100))
                    .handler(new AcceptLimit(_ -> {
                        accepted.incrementAndGet();
                        thread.execute(() -> inFirstPass.complete(accepted.get()));
                        return false;
                    }))
                    .childHandler(new CloseOnError())
                    .bind(InetAddress.getLoopbackAddress(), 0)
                    .sync()
                    .channel();
            for (int dialled = 0; dialled < 20; dialled++) {
                SocketChannel.open(listener.localAddress()).close();
            }
            listener.config().setAutoRead(true);
            assertThat(inFirstPass.get(30, TimeUnit.SECONDS)).isEqualTo(20);
        } finally {
            Sockets.stop(thread);
        }
    }

    /** Netty clears a thread's locals just before it marks the loop as terminated, and that takes memory. */
    @Test
    void aStopEndsThoughTheHeapWasFullDuringNettysCleanUp() {
        EventLoopGroup threads = Sockets.threads("writer", 2);
        threads.submit(() -> new FastThreadLocal<Boolean>() {
                    @Override
                    protected void onRemoval(Boolean unused) {
                        throw new OutOfMemoryError("planted");
                    }
                }.set(true))
                .syncUninterruptibly();

        assertThat(CompletableFuture.runAsync(() -> Sockets.stop(threads), Thread::startVirtualThread))
                .succeedsWithin(30, TimeUnit.SECONDS);
    }

    @ParameterizedTest
    @ValueSource(strings = {"x86_64", "aarch_64"})
    void epollIsShippedForEveryProcessor(String processor) {
        assertThat(Sockets.class.getResource("/META-INF/native/libnetty_transport_native_epoll_" + processor + ".so"))
                .isNotNull();
    }
}
