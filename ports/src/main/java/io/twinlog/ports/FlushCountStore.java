package io.twinlog.ports;

import java.util.List;

/**
 * A few bytes that belong to one data folder but are kept outside it. They outlive the process where the machine allows,
 * and never outlive the machine's memory, so no snapshot of a disk holds them. Neither call waits for a disk.
 */
public interface FlushCountStore {
    int MAX_BYTES = 63;

    /** The last bytes written, or none if they are lost. */
    byte[] read();

    /** Replaces the bytes whole, even if the process is killed meanwhile. */
    void write(byte[] content);

    /** The bytes that this machine keeps for its other data folders. One of those may be a later state of this one. */
    default List<byte[]> ofOtherFolders() {
        return List.of();
    }

    /** Makes a store that lasts as long as the object does. */
    static FlushCountStore inMemory() {
        return new FlushCountStore() {
            private byte[] kept = new byte[0];

            @Override
            public byte[] read() {
                return kept;
            }

            @Override
            public void write(byte[] content) {
                kept = content;
            }
        };
    }
}
