package io.twinlog.cluster.memorylog;

import io.twinlog.cluster.messages.PayloadCopier;
import io.twinlog.ports.PeerNetwork;
import io.twinlog.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.util.ArrayDeque;
import java.util.Arrays;

/**
 * Holds the payloads of the memory log from their proposal or arrival until they are applied, so that they leave no garbage.
 * A payload that is large, or finds the ring full, gets an array of its own. See journal/entry-ring.md.
 */
final class PayloadRing implements PayloadCopier {
    /** In tests, released bytes are spoiled at once, so that a late reader is caught. */
    private static final boolean SPOILS = PayloadRing.class.desiredAssertionStatus();

    private static final int NO_ROOM = -1;

    private record Slot(long index, int start, int end) {}

    private final int mostBytes;
    private final ArrayDeque<Slot> slots = new ArrayDeque<>();
    private byte[] ring = {};

    PayloadRing(int mostBytes) {
        this.mostBytes = mostBytes;
    }

    @Override
    public ByteBuffer copy(long index, ByteSource payload) {
        int length = payload.remaining();
        boolean fits = length > 0 && length <= Math.min(mostBytes / 4, PeerNetwork.COPIED_PART_BYTES);
        int start = fits ? findRoom(length) : NO_ROOM;
        if (start == NO_ROOM) {
            return TO_NEW_ARRAY.copy(index, payload);
        }
        slots.add(new Slot(index, start, start + length));
        System.arraycopy(payload.array(), payload.position(), ring, start, length);
        return ByteBuffer.wrap(ring, start, length);
    }

    /** Nobody will read an entry before this index again. Payloads leave in the order in which they came. */
    void releaseBefore(long index) {
        while (!slots.isEmpty() && slots.getFirst().index < index) {
            Slot released = slots.removeFirst();
            if (SPOILS) {
                Arrays.fill(ring, released.start, released.end, (byte) -1);
            }
        }
    }

    private int findRoom(int length) {
        int head = slots.isEmpty() ? 0 : slots.getFirst().start;
        int tail = slots.isEmpty() ? 0 : slots.getLast().end;
        boolean wrapped = !slots.isEmpty() && tail <= head;
        if (tail + length <= (wrapped ? head : ring.length)) {
            return tail;
        } else if (!wrapped && length <= head) {
            return 0;
        } else if (ring.length == mostBytes) {
            return NO_ROOM;
        }
        // The payloads so far keep the old array.
        ring = new byte[Math.min(mostBytes, 4 * Math.max(ring.length, length))];
        slots.clear();
        return 0;
    }
}
