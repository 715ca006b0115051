package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.netty.channel.EventLoop;
import io.netty.channel.EventLoopGroup;
import io.twinlog.ports.Lane;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Phaser;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class EndedPeerTest {
    private final CompletableFuture<Boolean> ended = new CompletableFuture<>();
    private final OutgoingPeer.Events events = new OutgoingPeer.Events() {
        @Override
        public void onOpen(OutgoingPeer connection) {}

        @Override
        public void onEnded(boolean closedByPeer, boolean timedOut) {
            ended.complete(closedByPeer);
        }
    };

    @Test
    void aConnectionThatEndsOnItsWayToItsWriterSaysSo() throws Exception {
        EventLoopGroup threads = Sockets.threads("test", 2);
        EventLoop dialThread = threads.next();
        EventLoop writer = threads.next();
        PeerHello hello = new PeerHello(Lane.DISK_LOG, 1, PeerAdmission.OPEN.pass(false));
        Phaser pause = new Phaser(2);
        try (Dialer dialer = new Dialer(null);
                ServerSocket dying = new ServerSocket(0, 1, InetAddress.getLoopbackAddress())) {
            dialer.dial(
                    "127.0.0.1:" + dying.getLocalPort(),
                    dialThread,
                    channel -> new OutgoingPeer(channel, hello, writer, events, new ConnectionTimeouts(), 0),
                    _ -> {});
            try (Socket last = dying.accept()) {
                last.getInputStream().skipNBytes(hello.encode().length);
                // The thread is held, so that it reads the answer and the close together.
                dialThread.execute(() -> {
                    pause.arriveAndAwaitAdvance();
                    pause.arriveAndAwaitAdvance();
                });
                pause.arriveAndAwaitAdvance();
                last.getOutputStream().write(PeerHello.VERSION);
            }
            pause.arrive();
            assertThat(ended).succeedsWithin(Duration.ofSeconds(30));
        } finally {
            pause.forceTermination();
            Sockets.stop(threads);
        }
    }
}
