package io.twinlog.peers;

import io.aeron.archive.Archive;
import io.aeron.archive.ArchiveThreadingMode;
import io.aeron.archive.client.AeronArchive;
import io.aeron.cluster.ClusteredMediaDriver;
import io.aeron.cluster.ConsensusModule;
import io.aeron.cluster.service.ClusteredServiceContainer;
import io.aeron.driver.MediaDriver;
import io.twinlog.launcher.Waiting;
import io.twinlog.peers.AeronSetup.Port;
import java.io.File;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Arrays;
import java.util.Comparator;
import java.util.List;
import java.util.concurrent.locks.LockSupport;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.NoOpLock;

/** One process of the Aeron Cluster peer: a media driver, an archive, a consensus module and {@link AeronTables}. */
public final class AeronMember {
    private static final String LOCAL = "aeron:ipc?term-length=64k";
    private static final int SEGMENT_BYTES = 64 << 20;
    private static final int SEGMENTS_KEPT = 2;
    private static final long SLEEP_NANOS = 200_000;

    /** The leader has five threads that spin, which would starve a small machine. */
    private static final boolean MAY_SPIN = Runtime.getRuntime().availableProcessors() >= 16;

    private AeronMember() {}

    /**
     * The arguments are the first port, the number of members, this member's number from zero, its folder, the numbers
     * of users and of devices, and the bytes of a user and of a record.
     */
    public static void main(String[] arguments) throws IOException {
        int firstPort = Integer.parseInt(arguments[0]);
        int self = Integer.parseInt(arguments[2]);
        Path folder = Path.of(arguments[3]);
        int[] sizes = Stream.of(arguments).skip(4).mapToInt(Integer::parseInt).toArray();
        AeronTables tables = new AeronTables(sizes[0], sizes[1], sizes[2], sizes[3]);
        IdleStrategy idle = new ByRole(tables);
        File archive = folder.resolve("archive").toFile();
        File cluster = folder.resolve("cluster").toFile();

        MediaDriver.Context driver = AeronSetup.mediaDriver(folder, () -> idle).termBufferSparseFile(false);
        AeronArchive.Context archiveClient = new AeronArchive.Context()
                .lock(NoOpLock.INSTANCE)
                .controlRequestChannel(LOCAL)
                .controlResponseChannel(LOCAL)
                .aeronDirectoryName(driver.aeronDirectoryName());
        ClusteredMediaDriver.launch(
                driver,
                new Archive.Context()
                        .archiveDir(archive)
                        .controlChannel("aeron:udp?endpoint=" + AeronSetup.address(firstPort, self, Port.ARCHIVE))
                        .localControlChannel(LOCAL)
                        .replicationChannel(AeronSetup.ANY_PORT)
                        .archiveClientContext(new AeronArchive.Context().controlResponseChannel(AeronSetup.ANY_PORT))
                        .recordingEventsEnabled(false)
                        .fileSyncLevel(0)
                        .catalogFileSyncLevel(0)
                        .segmentFileLength(SEGMENT_BYTES)
                        .threadingMode(ArchiveThreadingMode.SHARED)
                        .idleStrategySupplier(() -> idle),
                new ConsensusModule.Context()
                        .clusterMemberId(self)
                        .clusterMembers(members(firstPort, Integer.parseInt(arguments[1])))
                        .clusterDir(cluster)
                        .archiveContext(archiveClient.clone())
                        .replicationChannel(AeronSetup.ANY_PORT)
                        .ingressChannel("aeron:udp?term-length=64k")
                        .logChannel(AeronSetup.channel("16m") + "|fc=min")
                        .egressChannel(AeronSetup.channel("4m"))
                        .idleStrategySupplier(() -> idle));
        ClusteredServiceContainer.launch(new ClusteredServiceContainer.Context()
                .aeronDirectoryName(driver.aeronDirectoryName())
                .archiveContext(archiveClient.clone())
                .clusterDir(cluster)
                .clusteredService(tables)
                .idleStrategySupplier(() -> idle));
        while (true) {
            Waiting.sleep(Duration.ofMillis(50));
            deleteOldSegments(archive.toPath());
        }
    }

    private static String members(int firstPort, int count) {
        return IntStream.range(0, count)
                .mapToObj(member -> Arrays.stream(Port.values())
                        .map(port -> AeronSetup.address(firstPort, member, port))
                        .collect(Collectors.joining(",", member + ",", "")))
                .collect(Collectors.joining("|"));
    }

    /** Nine logs would fill the memory in seconds. A real service would have to take a snapshot first. */
    private static void deleteOldSegments(Path archive) throws IOException {
        List<Path> old;
        try (Stream<Path> files = Files.list(archive)) {
            old = files.filter(file -> file.toString().endsWith(".rec"))
                    .sorted(Comparator.comparingLong(AeronMember::startOf).reversed())
                    .skip(SEGMENTS_KEPT)
                    .toList();
        }
        for (Path segment : old) {
            Files.delete(segment);
        }
    }

    /** A segment's name is its recording, a dash, and its first position. */
    private static long startOf(Path segment) {
        return Long.parseLong(segment.getFileName().toString().split("[-.]", -1)[1]);
    }

    /** The leader's threads spin and the followers' sleep, since all the members share one machine's cores. */
    private record ByRole(AeronTables tables) implements IdleStrategy {
        @Override
        public void idle(int workCount) {
            if (workCount == 0) {
                idle();
            }
        }

        @Override
        public void idle() {
            if (MAY_SPIN && tables.leads()) {
                Thread.onSpinWait();
            } else {
                LockSupport.parkNanos(SLEEP_NANOS);
            }
        }

        @Override
        public void reset() {}
    }
}
