package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;

/** Says what an index is sorted by. */
@FunctionalInterface
public interface IndexColumns {
    /** Appends the bytes that go before a row's key in its entry, or nothing if it has no entry. It is called on any thread. */
    void append(byte[] key, int keyOffset, byte[] value, int valueOffset, int valueLength, ByteSink out);
}
