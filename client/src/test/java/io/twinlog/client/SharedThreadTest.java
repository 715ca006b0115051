package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.bugs.KnownBug;
import io.twinlog.client.socket.SocketDriver;
import java.io.IOException;
import java.net.InetAddress;
import java.net.ServerSocket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;

class SharedThreadTest {
    /** One task that waits stands for the other clients' work, which takes seconds only when there are a thousand of them. */
    @Test
    @KnownBug(journal = "j8-a-thousand-clients-end-calls-late", failsWith = "a call with a timeout of 50 ms")
    void aCallEndsByItsDeadlineWhileItsEventThreadIsBusyWithOtherClients() throws IOException, InterruptedException {
        SocketDriver driver = new SocketDriver(null);
        CompletableFuture<Boolean> othersAreDone = new CompletableFuture<>();
        try (ServerSocket silent = new ServerSocket(0, 10, InetAddress.getLoopbackAddress());
                Twinlog db = Twinlog.options("127.0.0.1:" + silent.getLocalPort())
                        .timeout(Duration.ofMillis(50))
                        .connect(driver)) {
            driver.execute(othersAreDone::join);
            CountDownLatch ended = new CountDownLatch(1);
            db.run(Prepared.NOTHING, Arguments.none(), (result, error) -> ended.countDown());
            boolean inTime = ended.await(1, TimeUnit.SECONDS);
            othersAreDone.complete(true);

            assertThat(inTime)
                    .as("a call with a timeout of 50 ms has ended after a second")
                    .isTrue();
        }
    }
}
