package io.twinlog.faults.stage;

import io.twinlog.faults.report.Chronicle;
import io.twinlog.launcher.Folders;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.server.storage.FlushCountFile;
import java.io.IOException;
import java.io.RandomAccessFile;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;

/** Harms the nodes' disks: a running node's through its agent's file, a stopped one's on the spot. */
public final class Disks {
    private static final int DAMAGED_BYTES = 64;

    private final Path folder;
    private final LocalCluster cluster;
    private final Chronicle chronicle;
    private final Set<String> faulty = new LinkedHashSet<>();

    Disks(Path folder, LocalCluster cluster, Chronicle chronicle) {
        this.folder = folder;
        this.cluster = cluster;
        this.chronicle = chronicle;
    }

    static Path faultFile(Path folder, String node) {
        return folder.resolve(node + ".disk-faults");
    }

    public void hang(List<String> nodes) {
        set("hang", nodes);
    }

    public void fill(List<String> nodes) {
        set("full", nodes);
    }

    public void delay(int millis, List<String> nodes) {
        set("delay-ms=" + millis, nodes);
    }

    public void mend() {
        if (!faulty.isEmpty()) {
            set("healthy", List.copyOf(faulty));
            faulty.clear();
        }
    }

    private void set(String fault, List<String> nodes) {
        chronicle.fault("disk " + fault + ": " + String.join(" ", nodes));
        faulty.addAll(nodes);
        nodes.forEach(node -> unchecked(() -> Files.writeString(faultFile(folder, node), fault)));
    }

    public void wipe(String node) {
        chronicle.fault("wipe the disk of " + node);
        Folders.delete(cluster.dataFolder(node));
    }

    /** Takes from a stopped node what a reboot would: the count of flushes that is kept in the machine's memory. */
    public void reboot(String node) {
        chronicle.fault("reboot the machine of " + node);
        unchecked(() -> {
            try (FlushCountFile tally = FlushCountFile.open(cluster.dataFolder(node), node)) {
                tally.write(new byte[0]);
            }
        });
    }

    /** Copies the node's folder, and returns the action that puts the copy back. */
    public Runnable remember(String node) {
        Path data = cluster.dataFolder(node);
        Path copy = data.resolveSibling("old-data");
        Folders.delete(copy);
        forEachPath(data, path -> Files.copy(path, copy.resolve(data.relativize(path))));
        return () -> {
            chronicle.fault("put an old disk in " + node);
            Folders.delete(data);
            unchecked(() -> Files.move(copy, data));
        };
    }

    /** Inverts bytes inside each of RocksDB's tables and write-ahead logs. */
    public void corrupt(String node, RandomGenerator random) {
        chronicle.fault("corrupt the disk of " + node);
        forEachPath(cluster.dataFolder(node), path -> {
            if (path.toString().matches(".*[0-9]\\.(sst|log|blob)") && Files.size(path) > 4 * DAMAGED_BYTES) {
                invert(path, random.nextLong(Files.size(path) / 2));
            }
        });
    }

    private static void invert(Path path, long offset) throws IOException {
        try (RandomAccessFile file = new RandomAccessFile(path.toFile(), "rw")) {
            byte[] bytes = new byte[DAMAGED_BYTES];
            file.seek(offset);
            file.readFully(bytes);
            for (int i = 0; i < bytes.length; i++) {
                bytes[i] = (byte) ~bytes[i];
            }
            file.seek(offset);
            file.write(bytes);
        }
    }

    private interface FileWork {
        void run() throws IOException;
    }

    private interface PathWork {
        void run(Path path) throws IOException;
    }

    private static void forEachPath(Path root, PathWork work) {
        unchecked(() -> {
            try (Stream<Path> paths = Files.walk(root)) {
                for (Path path : paths.toList()) {
                    work.run(path);
                }
            }
        });
    }

    private static void unchecked(FileWork work) {
        try {
            work.run();
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
    }
}
