package io.twinlog.cluster.disklog;

import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.ports.FlushCountStore;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Generations;
import java.nio.ByteBuffer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * Counts the disk log's flushes outside the data folder. The count is raised before a vote or an acknowledgement leaves,
 * so a disk that is behind it is an old copy. An earlier process's count can only condemn a disk: it may have been put
 * back with the disk, or the disk may have been used on another machine since.
 */
final class FlushCounter {
    enum Verdict {
        /** This very process has counted the disk's flushes, and finds them all again. */
        CURRENT,
        OLD,
        UNKNOWN
    }

    private static final long CONDEMNED = Long.MAX_VALUE;
    /** Before every boot, so a count of it says nothing of any disk. */
    private static final long NO_BOOT = -1;
    /** The record ends with the highest epoch's count. Release 0.7 sets a bit above it. */
    private static final long EPOCH_BITS = (1L << 48) - 1;

    /** @param clusterId zero if the disk had no cluster yet, or if 0.4.0 kept the count */
    private record Count(long diskId, long bootCount, long bootId, long flushes, long clusterId) {
        static final Count NONE = new Count(0, NO_BOOT, 0, 0, 0);
        private static final int LEAST_BYTES = 4 * Long.BYTES;

        static Count read(byte[] kept) {
            ByteSource in = new ByteSource(kept);
            return kept.length < LEAST_BYTES
                    ? NONE
                    : new Count(
                            in.readLong(),
                            in.readLong(),
                            in.readLong(),
                            in.readLong(),
                            in.remaining() >= Long.BYTES ? in.readLong() : 0);
        }

        boolean condemns(DiskIdentity disk, long flushCount) {
            if (diskId != disk.diskId()) {
                // Another disk of the same cluster has worked in this one's place, so this one has been put back.
                boolean worked = flushes != 0 && flushes != CONDEMNED;
                return worked && clusterId != 0 && clusterId == clusterOf(disk);
            }
            return disk.boots().lacks(bootCount, bootId)
                    || (bootCount >= disk.boots().firstCount() && flushCount < flushes);
        }
    }

    private final FlushCountStore store;
    private final boolean emptyAtStart;
    /** The disk and the boot whose flushes are being counted. */
    private @Nullable DiskIdentity vouched;

    private long highestEpoch;

    FlushCounter(FlushCountStore store) {
        this.store = store;
        byte[] kept = store.read();
        if (kept.length == FlushCountStore.MAX_BYTES) {
            highestEpoch = ByteBuffer.wrap(kept).getLong(kept.length - Long.BYTES) & EPOCH_BITS;
        }
        emptyAtStart = Count.read(kept).bootCount() == NO_BOOT;
    }

    /** Whether the earlier processes at this path, if there were any since the machine started, have counted no disk. */
    boolean emptyAtStart() {
        return emptyAtStart;
    }

    /** The highest epoch that a node at this path has known since the machine started, without its generation. No restored folder takes it back. */
    long highestEpoch() {
        return highestEpoch;
    }

    void noteEpoch(long epoch) {
        if (Generations.countOf(epoch) > highestEpoch) {
            highestEpoch = Generations.countOf(epoch);
            write(Count.read(store.read()));
        }
    }

    /** Compares a disk that has just been read. Nothing more is counted until {@link #vouchFor}. */
    Verdict judge(DiskIdentity disk, long flushCount) {
        boolean counted = vouched != null && vouched.diskId() == disk.diskId();
        vouched = null;
        if (Stream.concat(Stream.of(Count.read(store.read())), atOtherPaths(disk))
                .anyMatch(count -> count.condemns(disk, flushCount))) {
            return Verdict.OLD;
        }
        return counted ? Verdict.CURRENT : Verdict.UNKNOWN;
    }

    /** The number of the disk's last boot at any other path of this machine. */
    long highestBoot(DiskIdentity disk) {
        return atOtherPaths(disk).mapToLong(Count::bootCount).max().orElse(0);
    }

    /** A copy that was found to be old says nothing against the original. */
    private Stream<Count> atOtherPaths(DiskIdentity disk) {
        return store.ofOtherFolders().stream()
                .map(Count::read)
                .filter(count -> count.diskId() == disk.diskId() && count.flushes() != CONDEMNED);
    }

    /** Starts the count of a disk that is new, or is known to be current. */
    void vouchFor(DiskIdentity disk, long flushCount) {
        vouched = disk;
        write(disk, flushCount);
    }

    void raise(long flushCount) {
        if (vouched != null) {
            write(vouched, flushCount);
        }
    }

    /** Makes sure that the next process also takes this disk for old. */
    void condemn(DiskIdentity disk) {
        vouched = null;
        write(disk, CONDEMNED);
    }

    /** For an old disk that the cluster goes on from. */
    void forget() {
        vouched = null;
        write(Count.NONE);
    }

    private void write(DiskIdentity disk, long flushCount) {
        write(new Count(disk.diskId(), disk.boots().count(), disk.boots().current(), flushCount, clusterOf(disk)));
    }

    private void write(Count count) {
        store.write(ByteBuffer.allocate(FlushCountStore.MAX_BYTES)
                .putLong(count.diskId())
                .putLong(count.bootCount())
                .putLong(count.bootId())
                .putLong(count.flushes())
                .putLong(count.clusterId())
                .putLong(FlushCountStore.MAX_BYTES - Long.BYTES, highestEpoch)
                .array());
    }

    private static long clusterOf(DiskIdentity disk) {
        BootstrapConfig bootstrapConfig = disk.bootstrapConfig();
        return bootstrapConfig == null ? 0 : bootstrapConfig.clusterId();
    }
}
