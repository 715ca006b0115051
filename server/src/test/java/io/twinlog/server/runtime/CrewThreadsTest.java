package io.twinlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicIntegerArray;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;

@Timeout(120)
class CrewThreadsTest {
    @Test
    void partsRunOnceAndInOrderAndNoMemberIsTwoThreads() {
        AtomicIntegerArray warming = new AtomicIntegerArray(3);
        AtomicBoolean shared = new AtomicBoolean();
        // Not thread-safe, as the node is not.
        List<Integer> ran = new ArrayList<>();
        try (CrewThreads crew = new CrewThreads(3)) {
            for (int round = 0; round < 3_000; round++) {
                int parts = 1 + round % 9;
                ran.clear();
                crew.relay(
                        parts,
                        (member, part) -> {
                            shared.compareAndSet(false, warming.incrementAndGet(member) != 1);
                            spin(part * 3_000L);
                            warming.decrementAndGet(member);
                        },
                        part -> {
                            spin(10_000);
                            ran.add(part);
                        });
                assertThat(ran).isEqualTo(IntStream.range(0, parts).boxed().toList());
            }
        }
        assertThat(shared).isFalse();
    }

    @Test
    void aThreadThatIsStuckWarmingUpHoldsNobodyUp() {
        CompletableFuture<Boolean> stuck = new CompletableFuture<>();
        CompletableFuture<Boolean> freed = new CompletableFuture<>();
        List<Integer> ran = new ArrayList<>();
        try (CrewThreads crew = new CrewThreads(2)) {
            crew.relay(
                    4,
                    (member, _) -> {
                        if (member == 1) {
                            stuck.complete(true);
                            freed.join();
                        } else {
                            stuck.join();
                        }
                    },
                    ran::add);
            assertThat(ran).containsExactly(0, 1, 2, 3);
            freed.complete(true);
        }
    }

    @Test
    void whatAPartThrowsReachesTheLoopAndNoLaterPartRuns() {
        RuntimeException bug = new IllegalArgumentException("a bug");
        List<Integer> ran = new ArrayList<>();
        try (CrewThreads crew = new CrewThreads(2)) {
            assertThatThrownBy(() -> crew.relay(6, (_, _) -> spin(200_000), part -> {
                        ran.add(part);
                        if (part == 3) {
                            throw bug;
                        }
                    }))
                    .hasCause(bug);
        }
        assertThat(ran).containsExactly(0, 1, 2, 3);
    }

    private static void spin(long nanos) {
        for (long start = System.nanoTime(); System.nanoTime() - start < nanos; ) {
            Thread.onSpinWait();
        }
    }
}
