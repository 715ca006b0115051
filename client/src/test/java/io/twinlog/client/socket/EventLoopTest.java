package io.twinlog.client.socket;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CountDownLatch;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** These loops have no timers, so a wake-up that was lost would never be made good. */
class EventLoopTest {
    private final EventLoop loop = new EventLoop(99);

    private void submitSoon(Runnable task) {
        loop.tasks.add(task);
        loop.bell.knock();
    }

    @Test
    void theTasksOfEachOfManyThreadsRunOnceAndInOrder() throws InterruptedException {
        int threads = 4;
        int each = 100_000;
        int[] next = new int[threads];
        AtomicInteger outOfOrder = new AtomicInteger();
        CountDownLatch left = new CountDownLatch(threads * each);
        loop.start();
        List<Thread> writers = IntStream.range(0, threads)
                .mapToObj(writer -> new Thread(() -> IntStream.range(0, each)
                        .forEach(number -> submitSoon(() -> {
                            outOfOrder.addAndGet(next[writer]++ == number ? 0 : 1);
                            left.countDown();
                        }))))
                .toList();
        writers.forEach(Thread::start);

        assertThat(left.await(1, TimeUnit.MINUTES)).isTrue();
        assertThat(outOfOrder).hasValue(0);
        assertThat(next).containsOnly(each);
    }

    @ParameterizedTest
    @CsvSource({"0, 0", "1, 0", "1, 1"})
    void noWakeUpIsLostWhetherItParksSelectsOrNaps(int sockets, int owed) throws Exception {
        loop.countSockets(sockets);
        loop.countLinksOwedAnAnswer(owed);
        loop.start();
        for (int round = 0; round < 3000; round++) {
            CompletableFuture<Thread> ran = new CompletableFuture<>();
            Runnable task = () -> ran.complete(Thread.currentThread());
            if (round % 3 == 0) {
                loop.execute(task);
            } else {
                submitSoon(task);
            }
            if (round % 3 == 1) {
                loop.bell.hurry();
            }
            assertThat(ran.get(1, TimeUnit.MINUTES)).isSameAs(loop);
        }
    }
}
