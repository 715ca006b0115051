package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/** Names one request for ever. */
public record CallId(long clientId, long sequence) {
    void write(ByteSink out) {
        out.writeLong(clientId).writeLong(sequence);
    }

    static CallId read(ByteSource in) {
        return new CallId(in.readLong(), in.readLong());
    }
}
