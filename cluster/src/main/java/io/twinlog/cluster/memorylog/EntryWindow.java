package io.twinlog.cluster.memorylog;

import io.twinlog.protocol.ByteSource;
import io.twinlog.storage.offheap.ByteRing;
import java.nio.ByteBuffer;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The payloads of the latest entries of the memory log. Beside full tables the ring can be smaller than one entry, which
 * would push out all that a copy still needs, so that it starts again. While a copy is being given, the latest large entry
 * is therefore kept beside the ring, on the heap.
 */
final class EntryWindow implements AutoCloseable {
    private final ByteRing ring;
    private byte @Nullable [] beside;
    private long besideIndex;
    private long droppedBeside;

    EntryWindow(long mostBytes) {
        ring = new ByteRing(mostBytes);
    }

    void resize(long bytes) {
        ring.resize(bytes);
    }

    boolean isLarge(ByteBuffer payload) {
        return payload.remaining() > ring.capacityBytes() / 2;
    }

    /** Whether a few such entries would turn the ring over. */
    boolean isBulky(ByteBuffer payload) {
        return payload.remaining() > ring.capacityBytes() / 8;
    }

    void append(long index, ByteBuffer payload, boolean givesCopy) {
        boolean goesBeside = givesCopy && isLarge(payload);
        if (beside != null && (goesBeside || !givesCopy)) {
            beside = null;
            droppedBeside = besideIndex;
        }
        if (goesBeside) {
            // Only a payload that has an array to itself stays as it is.
            ByteSource bytes = new ByteSource(payload);
            beside = bytes.remaining() == bytes.array().length ? bytes.array() : bytes.readRaw(bytes.remaining());
            besideIndex = index;
        } else {
            ring.append(index, List.of(new ByteSource(payload)));
        }
    }

    /** Null for an entry that has gone, or had no payload. */
    byte @Nullable [] get(long index) {
        return beside != null && index == besideIndex ? beside : ring.get(index);
    }

    /** Every payload after this index is here. */
    long start() {
        return Math.max(ring.evictedUpTo(), droppedBeside);
    }

    long bytesAfter(long index) {
        return ring.bytesAfter(index) + (beside != null && besideIndex > index ? beside.length : 0);
    }

    /** What it takes off the heap. */
    long sizeInBytes() {
        return ring.sizeInBytes();
    }

    void clear() {
        ring.clear();
        beside = null;
        droppedBeside = 0;
    }

    @Override
    public void close() {
        ring.close();
    }
}
