package io.twinlog.cluster.disklog;

import io.twinlog.protocol.ByteSink;

/** The layout of the log store. */
final class LogKeys {
    static final byte[] IDENTITY = {0, 'i'};
    static final byte[] BALLOT = {0, 'b'};
    /** The position after which the stored entries begin. */
    static final byte[] LOG_START = {0, 's'};

    static final byte[] WITNESSED = {0, 'w'};
    static final byte[] RESTORE_MARK = {0, 'r'};
    /** The {@code --epoch-above} that the folder was restored with. It counts until the disk has a cluster. */
    static final byte[] EPOCH_ABOVE = {0, 'e'};
    /** How many writes of ballots and entries this disk has flushed. */
    static final byte[] FLUSH_COUNT = {0, 'c'};
    /** How far the stored entries were known to be committed, so that a restart still defends them against a fork. */
    static final byte[] COMMITTED = {0, 'k'};
    /** A {@link Fork}. */
    static final byte[] FORK = {0, 'f'};
    /** The id of this disk, once its tables have been found to differ from a majority's. */
    static final byte[] CONDEMNED = {0, 'd'};
    /**
     * The number of the boot in which the disk was found or said to be an old copy. It bars the disk for the rest of that
     * era of boots, and is present until the other seats have confirmed the disk.
     */
    static final byte[] SUSPECT = {0, 'o'};

    /** One while the {@link LogEraser} has work, and zero once that is done. Earlier releases drop rows without a word here. */
    static final byte[] HOLDS_DROPPED_ROWS = {0, 'x'};

    static final byte[] ENTRIES_START = {1};
    static final byte[] ENTRIES_END = {2};

    private LogKeys() {}

    static byte[] entry(long index) {
        return new ByteSink(1 + Long.BYTES)
                .writeRaw(ENTRIES_START)
                .writeLong(index)
                .array();
    }
}
