package io.twinlog.client.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.Phaser;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ListenerThreadsTest {
    private final AtomicInteger ran = new AtomicInteger();
    private final List<Runnable> woken = new ArrayList<>();

    @Test
    void aBurstOfTasksWakesTwoThreads() {
        ListenerThreads threads = new ListenerThreads(woken::add);
        for (int i = 0; i < 100; i++) {
            threads.execute(ran::incrementAndGet);
        }
        woken.get(0).run();

        assertThat(ran).hasValue(100);
        assertThat(woken).hasSize(2);
    }

    @Test
    void tasksThatBlockHoldUpNoOther() throws Exception {
        ListenerThreads threads = new ListenerThreads(SocketDriver.HELPERS);
        for (int round = 0; round < 100; round++) {
            Phaser together = new Phaser(8);
            for (int i = 0; i < 8; i++) {
                threads.execute(together::arriveAndAwaitAdvance);
            }
            assertThat(together.awaitAdvanceInterruptibly(0, 1, TimeUnit.MINUTES))
                    .isOne();
        }
    }

    @Test
    void aTaskThatGotNoThreadNeverRuns() {
        AtomicInteger tries = new AtomicInteger();
        ListenerThreads threads = new ListenerThreads(work -> {
            if (tries.getAndIncrement() == 0) {
                throw new OutOfMemoryError("unable to create native thread");
            }
            work.run();
        });

        assertThatThrownBy(() -> threads.execute(() -> ran.addAndGet(10))).isInstanceOf(OutOfMemoryError.class);
        threads.execute(ran::incrementAndGet);
        assertThat(ran).hasValue(1);
    }
}
