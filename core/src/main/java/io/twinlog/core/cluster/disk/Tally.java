package io.twinlog.core.cluster.disk;

import io.twinlog.core.cluster.messages.Charter;
import io.twinlog.core.port.TallyStore;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.util.stream.Stream;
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

    private static final long CONDEMNED = Long.MAX_VALUE;

    /**
     * @param clusterId zero if the disk had no cluster yet, or if 0.4.0 kept the count
     * @param formerDisk the disk whose count this one replaced, or zero
     */
    private record Count(long diskId, long bootCount, long bootId, long flushes, long clusterId, long formerDisk) {
        private static final int LEAST_BYTES = 4 * Long.BYTES;

        static Stream<Count> read(byte[] kept) {
            ByteSource in = new ByteSource(kept);
            return kept.length < LEAST_BYTES
                    ? Stream.empty()
                    : Stream.of(new Count(
                            in.readLong(),
                            in.readLong(),
                            in.readLong(),
                            in.readLong(),
                            in.hasRemaining() ? in.readLong() : 0,
                            in.hasRemaining() ? in.readLong() : 0));
        }

        Verdict judge(Identity disk, long flushCount) {
            if (diskId != disk.diskId()) {
                // Another disk of the same cluster has worked in this one's place, so this one has been put back.
                boolean worked = flushes != 0 && flushes != CONDEMNED;
                return worked && clusterId != 0 && clusterId == clusterOf(disk) ? Verdict.OLD : Verdict.UNKNOWN;
            }
            if (disk.boots().lacks(bootCount, bootId)) {
                return Verdict.OLD;
            }
            if (bootCount < disk.boots().firstCount()) {
                return Verdict.UNKNOWN;
            }
            return flushCount < flushes ? Verdict.OLD : Verdict.CURRENT;
        }
    }

    private final TallyStore store;
    /** The disk and the boot whose flushes are being counted. */
    private @Nullable Identity vouched;

    private long formerDisk;

    Tally(TallyStore store) {
        this.store = store;
    }

    /** Compares a disk that has just been read. Nothing more is counted until {@link #vouchFor}. */
    Verdict judge(Identity disk, long flushCount) {
        vouched = null;
        if (atOtherPaths(disk).anyMatch(count -> count.judge(disk, flushCount) == Verdict.OLD)) {
            return Verdict.OLD;
        }
        // If its count at another path has been replaced, nothing says how far the disk got there.
        boolean ranElsewhere = store.ofOtherFolders().stream()
                .flatMap(Count::read)
                .anyMatch(count -> count.formerDisk() == disk.diskId());
        return Count.read(store.read())
                .map(count -> count.judge(disk, flushCount))
                .filter(verdict -> verdict == Verdict.OLD || !ranElsewhere)
                .findAny()
                .orElse(Verdict.UNKNOWN);
    }

    /** The number of the disk's last boot at any other path of this machine. */
    long highestBoot(Identity disk) {
        return atOtherPaths(disk).mapToLong(Count::bootCount).max().orElse(0);
    }

    /** A copy that was found to be old says nothing against the original. */
    private Stream<Count> atOtherPaths(Identity disk) {
        return store.ofOtherFolders().stream()
                .flatMap(Count::read)
                .filter(count -> count.diskId() == disk.diskId() && count.flushes() != CONDEMNED);
    }

    /** Starts the count of a disk that is new, or is known to be current. */
    void vouchFor(Identity disk, long flushCount) {
        vouched = disk;
        Count.read(store.read())
                .forEach(count -> formerDisk = count.diskId() == disk.diskId() ? count.formerDisk() : count.diskId());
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
        write(disk, CONDEMNED);
    }

    void forget() {
        vouched = null;
        store.write(new byte[0]);
    }

    private void write(Identity disk, long flushCount) {
        store.write(new ByteSink(TallyStore.MAX_BYTES)
                .writeLong(disk.diskId())
                .writeLong(disk.boots().count())
                .writeLong(disk.boots().current())
                .writeLong(flushCount)
                .writeLong(clusterOf(disk))
                .writeLong(formerDisk)
                .toByteArray());
    }

    private static long clusterOf(Identity disk) {
        Charter charter = disk.charter();
        return charter == null ? 0 : charter.clusterId();
    }
}
