package io.twinlog.core.port;

/**
 * Says whether the Java heap can take more work. Each part of a node has a budget of its own, but together they are more
 * than the heap. No promise about data depends on the answer. Asked on the loop.
 */
public interface HeapGauge {
    /** Work that holds no more than this is taken long after larger work is refused. */
    int SMALL_BYTES = 16 << 10;

    HeapGauge NEVER_FULL = _ -> true;

    boolean hasRoomFor(long bytes);
}
