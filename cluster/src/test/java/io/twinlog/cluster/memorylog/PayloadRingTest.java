package io.twinlog.cluster.memorylog;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class PayloadRingTest {
    private final PayloadRing ring = new PayloadRing(4096);

    private record Kept(long index, ByteBuffer copy, ByteBuffer original) {}

    private byte[] arrayFor(long index, int length) {
        return new ByteSource(ring.copy(index, new ByteSource(new byte[length]))).array();
    }

    @Test
    void aPayloadKeepsItsBytesUntilItIsReleased() {
        Random random = new Random(1);
        List<Kept> kept = new ArrayList<>();
        for (long last = 1; last < 5_000; last++) {
            byte[] payload = new byte[random.nextInt(random.nextInt(10) == 0 ? 1500 : 1 + (int) Math.min(last, 300))];
            random.nextBytes(payload);
            // Relayed entries come early, late and twice.
            long index = last + random.nextInt(-2, 3);
            kept.add(new Kept(index, ring.copy(index, new ByteSource(payload)), ByteBuffer.wrap(payload)));
            if (random.nextInt(8) == 0) {
                long needed = last - random.nextInt(30);
                ring.releaseBefore(needed);
                kept.removeIf(each -> each.index < needed);
            }
            assertThat(kept).allMatch(each -> each.copy.equals(each.original));
        }
    }

    @Test
    void aSteadyFlowStaysInOneArrayEvenAfterTheRingWasFull() {
        byte[] array = arrayFor(0, 1024);
        for (long index = 1; index < 100; index++) {
            var _ = ring.copy(index, new ByteSource(new byte[300]));
        }
        for (long index = 100; index < 1_000; index++) {
            ring.releaseBefore(index - 8);
            assertThat(arrayFor(index, 300)).isSameAs(array);
        }
    }
}
