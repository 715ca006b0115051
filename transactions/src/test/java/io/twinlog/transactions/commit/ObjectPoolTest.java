package io.twinlog.transactions.commit;

import static org.junit.jupiter.api.Assertions.assertEquals;

import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.junit.jupiter.api.Test;

class ObjectPoolTest {
    @Test
    void aBurstLeavesOnlyTheFirstOnesThatWereMade() {
        AtomicInteger made = new AtomicInteger();
        ObjectPool<String> spares = new ObjectPool<>(2, () -> "spare " + made.incrementAndGet());
        List<String> burst = List.of(spares.take(), spares.take(), spares.take(), spares.take());
        burst.reversed().forEach(spares::giveBack);

        assertEquals(List.of("spare 1", "spare 2", "spare 5"), List.of(spares.take(), spares.take(), spares.take()));
    }
}
