package io.twinlog.core.cluster.disk;

import io.twinlog.core.cluster.messages.Charter;
import io.twinlog.core.port.TallyStore;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.math.BigInteger;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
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
        /** It matches a count that was parked while the rest of a majority ran on. They know if it was used elsewhere. */
        WATCHED,
        /** The machine has restarted, or the disk has been used elsewhere since. */
        UNKNOWN
    }

    /** What a count says of a disk that matches it. A planned stop can lower that. It is stored by its ordinal. */
    private enum Parking {
        NONE(Verdict.CURRENT),
        ALONE(Verdict.UNKNOWN),
        WATCHED(Verdict.WATCHED);

        final Verdict verdict;

        Parking(Verdict verdict) {
            this.verdict = verdict;
        }
    }

    private static final long CONDEMNED = Long.MAX_VALUE;
    /** Before every boot, so a count of it vouches for nothing. */
    private static final long NO_BOOT = -1;

    /** As many as a count has room for. */
    private static final int MOST_ARRIVALS = 4;

    /** A full record ends with how the count is parked, and this much of the highest epoch. */
    private static final int EPOCH_BYTES = 6;

    /**
     * @param clusterId zero if the disk had no cluster yet, or if 0.4.0 kept the count
     * @param arrivals a hash of the id of each of the last disks that came to this path with an unknown past
     */
    private record Count(
            long diskId, long bootCount, long bootId, long flushes, long clusterId, List<Integer> arrivals) {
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
                            in.remaining() >= Long.BYTES ? in.readLong() : 0,
                            readArrivals(in)));
        }

        private static List<Integer> readArrivals(ByteSource in) {
            List<Integer> arrivals = new ArrayList<>();
            while (in.remaining() >= Integer.BYTES && arrivals.size() < MOST_ARRIVALS) {
                arrivals.add(in.readInt());
            }
            return arrivals;
        }

        /** Whether the disk has run here, and is no longer counted. */
        boolean hasLostTrackOf(long otherDisk) {
            return diskId != otherDisk && arrivals.contains(Long.hashCode(otherDisk));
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

    private long judgedDisk;
    private List<Integer> arrivals;
    private Parking parking = Parking.NONE;
    private boolean stopping;
    private long highestEpoch;
    private final long epochAtStart;
    private final boolean emptyAtStart;

    Tally(TallyStore store) {
        this.store = store;
        this.arrivals = Count.read(store.read())
                .flatMap(count -> count.arrivals().stream())
                .toList();
        byte[] kept = store.read();
        if (kept.length == TallyStore.MAX_BYTES) {
            parking = switch (kept[kept.length - EPOCH_BYTES - 1]) {
                case 0 -> Parking.NONE;
                case 2 -> Parking.WATCHED;
                default -> Parking.ALONE;
            };
            highestEpoch = new BigInteger(1, kept, kept.length - EPOCH_BYTES, EPOCH_BYTES).longValueExact();
        }
        epochAtStart = highestEpoch;
        emptyAtStart = Count.read(kept).allMatch(count -> count.bootCount() == NO_BOOT);
    }

    /** Whether the earlier processes at this path, if there were any since the machine started, left no disk vouched for. */
    boolean emptyAtStart() {
        return emptyAtStart;
    }

    /** The highest epoch that the earlier processes at this path have known. */
    long epochAtStart() {
        return epochAtStart;
    }

    /** The highest epoch that a node at this path has known since the machine started. No restored folder takes it back. */
    long highestEpoch() {
        return highestEpoch;
    }

    void noteEpoch(long epoch) {
        if (epoch > highestEpoch) {
            highestEpoch = epoch;
            rewrite();
        }
    }

    /** The count still exposes an old copy, but no longer vouches for this one, whatever this process goes on to learn. */
    void park(boolean watched) {
        parking = watched ? Parking.WATCHED : Parking.ALONE;
        stopping = true;
        rewrite();
    }

    private void rewrite() {
        Count.read(store.read()).forEach(this::write);
    }

    /** Compares a disk that has just been read. Nothing more is counted until {@link #vouchFor}. */
    Verdict judge(Identity disk, long flushCount) {
        vouched = null;
        judgedDisk = disk.diskId();
        if (atOtherPaths(disk).anyMatch(count -> count.judge(disk, flushCount) == Verdict.OLD)) {
            return Verdict.OLD;
        }
        // If its count at another path has been replaced, nothing says how far the disk got there.
        boolean ranElsewhere = store.ofOtherFolders().stream()
                .flatMap(Count::read)
                .anyMatch(count -> count.hasLostTrackOf(disk.diskId()));
        return Count.read(store.read())
                .map(count -> count.judge(disk, flushCount))
                .filter(verdict -> verdict == Verdict.OLD || !ranElsewhere)
                .map(verdict -> verdict == Verdict.CURRENT ? parking.verdict : verdict)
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
        if (!stopping) {
            parking = Parking.NONE;
        }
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

    /** For the disk last judged, if it is in doubt. It may have come from another path, whose count must not vouch for the copy there again. */
    void forget() {
        vouched = null;
        arrivals = Stream.concat(Stream.of(Long.hashCode(judgedDisk)), arrivals.stream())
                .distinct()
                .limit(MOST_ARRIVALS)
                .toList();
        write(new Count(judgedDisk, NO_BOOT, 0, 0, 0, arrivals));
    }

    private void write(Identity disk, long flushCount) {
        write(new Count(
                disk.diskId(), disk.boots().count(), disk.boots().current(), flushCount, clusterOf(disk), arrivals));
    }

    private void write(Count count) {
        ByteSink out = new ByteSink(TallyStore.MAX_BYTES)
                .writeLong(count.diskId())
                .writeLong(count.bootCount())
                .writeLong(count.bootId())
                .writeLong(count.flushes())
                .writeLong(count.clusterId());
        for (int i = 0; i < MOST_ARRIVALS; i++) {
            out.writeInt(i < count.arrivals().size() ? count.arrivals().get(i) : 0);
        }
        out.writeByte(parking.ordinal())
                .writeRaw(
                        ByteBuffer.allocate(Long.BYTES).putLong(highestEpoch).array(),
                        Long.BYTES - EPOCH_BYTES,
                        EPOCH_BYTES);
        store.write(out.toByteArray());
    }

    private static long clusterOf(Identity disk) {
        Charter charter = disk.charter();
        return charter == null ? 0 : charter.clusterId();
    }
}
