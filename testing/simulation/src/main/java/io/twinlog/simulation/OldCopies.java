package io.twinlog.simulation;

import io.twinlog.node.NodeSettings;
import io.twinlog.simulation.world.Disk;

/** Snapshots of a node's data folder. */
public final class OldCopies {
    private OldCopies() {}

    /** Copies what is durable on both disks. Returns what puts the copy back, while the node is stopped. */
    public static Runnable take(SimulatedNode node) {
        Disk.Image log = node.logDisk().image();
        Disk.Image tables = node.tableDisk().image();
        return () -> {
            node.logDisk().restore(log);
            node.tableDisk().restore(tables);
        };
    }

    public static void startRestored(SimulatedNode node) {
        flag(node, true);
        node.start();
        flag(node, false);
    }

    /** Gives {@code --epoch-above}, for the next starts. */
    public static void giveEpochAbove(SimulatedNode node, long epoch) {
        NodeSettings settings = node.settings();
        node.setSettings(new NodeSettings(settings.cluster().withEpochAbove(epoch), settings.engine()));
    }

    /** Gives or takes away {@code --disk-restored}, for the next starts. */
    public static void flag(SimulatedNode node, boolean restored) {
        NodeSettings settings = node.settings();
        node.setSettings(new NodeSettings(settings.cluster().withDiskRestored(restored), settings.engine()));
    }
}
