package io.twinlog.simulation.mqtt;

import io.twinlog.broker.Receipts;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A message of QoS 2. Only one that its device has forgotten can have the same payload. */
final class Message {
    final int number;
    final int payload;

    /** The connection that last passed it on to subscribers. */
    @Nullable
    ClientSocket publishedBy;

    Message(int number, int payload) {
        this.number = number;
        this.payload = payload;
    }

    int digest() {
        return Receipts.digest("readings", ByteBuffer.allocate(Integer.BYTES).putInt(0, payload));
    }

    @Override
    public String toString() {
        return "message " + payload + " with the number " + number;
    }
}
