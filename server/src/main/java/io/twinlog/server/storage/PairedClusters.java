package io.twinlog.server.storage;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * The clusters that this machine has seen with a standby since it booted, as empty files beside its {@link FlushCountFile counts of
 * flushes}. No backup or old disk from before the pairing can take that back.
 */
public final class PairedClusters {
    private static final Logger LOG = LoggerFactory.getLogger(PairedClusters.class);

    private PairedClusters() {}

    public static void add(long sharedId) {
        try {
            for (Path file : filesOf(sharedId)) {
                Files.write(file, new byte[0]);
            }
        } catch (IOException refused) {
            LOG.warn("This machine cannot remember that the cluster has a standby: {}", refused.toString());
        }
    }

    static boolean include(long clusterId) {
        return filesOf(clusterId).stream().anyMatch(Files::exists);
    }

    /** Empty on a machine with no file system in memory. */
    public static List<Path> filesOf(long clusterId) {
        List<Path> files = new ArrayList<>();
        for (Path place : FlushCountFile.places()) {
            try {
                files.add(FlushCountFile.privateFolderIn(place).resolve("paired-%016x".formatted(clusterId)));
            } catch (IOException _) {
                // A node warns at its start if no place will do.
            }
        }
        return files;
    }
}
