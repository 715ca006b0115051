package io.twinlog.core.cluster.disk;

import io.twinlog.core.port.TallyStore;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import org.jspecify.annotations.Nullable;

/**
 * Counts the disk log's flushes outside the data folder. The count is raised before a vote or an acknowledgement leaves,
 * so a disk that has reached it has forgotten nothing that another node relies on.
 */
final class Tally {
    enum Verdict {
        CURRENT,
        OLD,
        /** The machine has restarted, or the disk has been used elsewhere since. */
        UNKNOWN
    }

    private static final int BYTES = 4 * Long.BYTES;

    private final TallyStore store;
    /** The disk and the boot whose flushes are being counted. */
    private @Nullable Identity vouched;

    Tally(TallyStore store) {
        this.store = store;
    }

    /** Compares a disk that has just been read. Nothing more is counted until {@link #vouchFor}. */
    Verdict judge(Identity disk, long flushCount) {
        vouched = null;
        byte[] kept = store.read();
        ByteSource in = new ByteSource(kept);
        if (kept.length != BYTES || in.readLong() != disk.diskId()) {
            return Verdict.UNKNOWN;
        }
        long bootCount = in.readLong();
        if (disk.boots().lacks(bootCount, in.readLong())) {
            return Verdict.OLD;
        }
        if (bootCount < disk.boots().firstCount()) {
            return Verdict.UNKNOWN;
        }
        return flushCount < in.readLong() ? Verdict.OLD : Verdict.CURRENT;
    }

    /** Starts the count of a disk that is new, or is known to be current. */
    void vouchFor(Identity disk, long flushCount) {
        vouched = disk;
        write(disk, flushCount);
    }

    void raise(long flushCount) {
        if (vouched != null) {
            write(vouched, flushCount);
        }
    }

    /** Makes sure that the next process also takes this disk for old. */
    void condemn(Identity disk) {
        vouched = null;
        write(disk, Long.MAX_VALUE);
    }

    void forget() {
        vouched = null;
        store.write(new byte[0]);
    }

    private void write(Identity disk, long flushCount) {
        store.write(new ByteSink(BYTES)
                .writeLong(disk.diskId())
                .writeLong(disk.boots().count())
                .writeLong(disk.boots().current())
                .writeLong(flushCount)
                .toByteArray());
    }
}
