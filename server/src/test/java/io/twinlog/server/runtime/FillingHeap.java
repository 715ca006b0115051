package io.twinlog.server.runtime;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Deque;

/** In a JVM with a node's heap, fills that a megabyte at a time, and checks what {@link JavaHeap} says on the way. */
public final class FillingHeap {
    private static final int PIECES_PER_MEGABYTE = 64;
    private static final int HEAP_MEGABYTES = (int) (MemoryBudget.HEAP_BYTES >> 20);

    private FillingHeap() {}

    public static void main(String[] arguments) throws InterruptedException {
        JavaHeap heap = new JavaHeap();
        Deque<byte[]> kept = new ArrayDeque<>();
        for (int megabytes = 0; megabytes < 1000; megabytes++) {
            replace(kept, HEAP_MEGABYTES - 102);
            assertThat(heap.isNearlyFull()).as("with garbage").isFalse();
        }
        assertThat(heap.allocatedBytes()).isGreaterThan(1000 << 20);

        assertThat(heap.hasRoomFor(20 << 20)).as("room for a little").isTrue();
        assertThat(heap.hasRoomFor(90 << 20))
                .as("room for nearly all that is free")
                .isFalse();

        while (!heap.isNearlyFull()) {
            replace(kept, Integer.MAX_VALUE);
        }
        assertThat(kept.size() / PIECES_PER_MEGABYTE).isGreaterThan(HEAP_MEGABYTES - 72);

        kept.clear();
        while (heap.isNearlyFull()) {
            Thread.sleep(10);
        }
    }

    private static void replace(Deque<byte[]> kept, int mostMegabytes) {
        for (int i = 0; i < PIECES_PER_MEGABYTE; i++) {
            kept.add(new byte[(1 << 20) / PIECES_PER_MEGABYTE]);
            if (kept.size() / PIECES_PER_MEGABYTE >= mostMegabytes) {
                kept.remove();
            }
        }
    }
}
