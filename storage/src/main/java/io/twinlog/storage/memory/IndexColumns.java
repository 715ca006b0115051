package io.twinlog.storage.memory;

import io.twinlog.protocol.ByteSink;
import java.util.BitSet;

/** Says what an index is sorted by. */
@FunctionalInterface
public interface IndexColumns {
    /** Appends the bytes that go before a row's key in its entry, or nothing if it has no entry. It is called on any thread. */
    void append(RowColumns row, ByteSink out);

    /** How many of a value's columns it takes to reach the last that it reads. */
    default int valueColumns() {
        return 0;
    }

    /** False only if a row keeps its entry when just these columns of its value change. */
    default boolean readsAny(BitSet changed) {
        return true;
    }
}
