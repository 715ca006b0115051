package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;

/**
 * Where the table store keeps an entry of the disk log, until the last of its commits is settled.
 *
 * @param firstIndex the disk index of its first commit
 * @param entryIndex the entry's own, which is lower once there has been a batch
 */
record OutboxRow(long firstIndex, long entryIndex) {
    static OutboxRow of(byte[] key) {
        ByteSource in = new ByteSource(key, 2, key.length - 2);
        long firstIndex = in.readLong();
        return new OutboxRow(firstIndex, in.hasRemaining() ? in.readLong() : firstIndex);
    }

    byte[] key() {
        ByteSink key = DiskKeys.state(DiskKeys.OUTBOX).writeLong(firstIndex);
        return (entryIndex == firstIndex ? key : key.writeLong(entryIndex)).toByteArray();
    }
}
