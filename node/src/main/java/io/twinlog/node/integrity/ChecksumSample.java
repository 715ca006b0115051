package io.twinlog.node.integrity;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Storage;

/**
 * A checksum, and where it was taken.
 *
 * @param place the random id of a mark of the memory log, or an index of the disk log
 */
record ChecksumSample(Storage storage, long place, long sum) {
    void write(ByteSink out) {
        out.writeBoolean(storage == Storage.DISK).writeLong(place).writeLong(sum);
    }

    static ChecksumSample read(ByteSource in) {
        return new ChecksumSample(in.readBoolean() ? Storage.DISK : Storage.MEMORY, in.readLong(), in.readLong());
    }

    boolean isAtSamePlaceAs(ChecksumSample other) {
        return storage == other.storage && place == other.place;
    }
}
