package io.twinlog.broker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.Map;
import java.util.Random;
import org.junit.jupiter.api.Test;

class HashedSlotsTest {
    @Test
    void aSearchFindsExactlyThePresentItemsOfItsHashes() {
        Random random = new Random(45);
        HashedSlots<Integer> slots = new HashedSlots<>();
        Map<Integer, Integer> present = new HashMap<>();
        for (int step = 1; step <= 200_000; step++) {
            int item = random.nextInt(100_000);
            if (present.containsKey(item)) {
                slots.remove(present.remove(item));
            } else {
                present.put(item, slots.add(item, item % 1000));
            }
            if (step % 5000 == 0) {
                int pair = random.nextInt(500);
                assertThat(slots.withAnyOf(new int[] {pair, pair + 500}))
                        .containsExactlyInAnyOrderElementsOf(present.keySet().stream()
                                .filter(each -> each % 500 == pair)
                                .toList());
            }
        }
    }
}
