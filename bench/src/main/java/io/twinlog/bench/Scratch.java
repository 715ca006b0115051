package io.twinlog.bench;

import io.twinlog.launcher.Folders;
import io.twinlog.launcher.LocalCluster;
import io.twinlog.launcher.NodeSpec;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A new folder and the servers that run in it. Both go when it is closed, or when this process is interrupted. */
public final class Scratch implements AutoCloseable {
    private final Path folder;
    private final List<Runnable> endings = new ArrayList<>();
    private boolean keepFiles;

    /** @param parent null for the system's temporary folder */
    public Scratch(@Nullable Path parent) {
        try {
            folder = parent == null
                    ? Files.createTempDirectory("twinlog-")
                    : Files.createTempDirectory(Files.createDirectories(parent), "twinlog-");
        } catch (IOException e) {
            throw new UncheckedIOException(e);
        }
        Runtime.getRuntime().addShutdownHook(new Thread(this::close));
    }

    public Path folder() {
        return folder;
    }

    public synchronized void onClose(Runnable endServers) {
        endings.add(endServers);
    }

    /** Returns when every node is ready. */
    public LocalCluster startCluster(List<NodeSpec> nodes) {
        LocalCluster cluster = LocalCluster.create(folder, nodes);
        synchronized (this) {
            onClose(cluster::close);
            cluster.start();
        }
        cluster.awaitReady();
        return cluster;
    }

    /** For the logs, when something has gone wrong. */
    public synchronized void keepFiles() {
        keepFiles = true;
    }

    @Override
    public synchronized void close() {
        endings.forEach(Runnable::run);
        endings.clear();
        if (!keepFiles) {
            Folders.delete(folder);
        }
    }
}
