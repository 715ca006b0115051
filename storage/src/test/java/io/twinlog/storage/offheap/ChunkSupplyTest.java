package io.twinlog.storage.offheap;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Arrays;
import org.junit.jupiter.api.Test;

class ChunkSupplyTest {
    private static final int LENT = 100;
    /** The stock, and what the pager and this thread have in hand. */
    private static final int SPARE = 12;

    @Test
    void chunksThatAwaitReleaseNeverAddToThePeak() {
        ChunkSupply supply = ChunkSupply.SHARED;
        int before = supply.mappedChunks();
        int[] chunks = new int[LENT];
        Arrays.setAll(chunks, _ -> supply.takeHuge());
        for (int turn = 0; turn < 20 * LENT; turn++) {
            supply.giveBack(chunks[turn % LENT]);
            chunks[turn % LENT] = supply.takeHuge();
            assertThat(supply.mappedChunks()).isLessThanOrEqualTo(before + LENT + SPARE);
        }
        supply.giveBack(chunks);
    }
}
