package io.twinlog.simulation.mqtt;

import io.twinlog.broker.Receipts;
import java.nio.ByteBuffer;
import org.jspecify.annotations.Nullable;

/** A message of QoS 2, with a payload that no other has. */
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
