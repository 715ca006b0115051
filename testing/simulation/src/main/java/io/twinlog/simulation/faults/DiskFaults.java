package io.twinlog.simulation.faults;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.core.node.NodeSettings;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.Trace;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/** Slow, hung, full, empty, corrupt and old disks. A majority of the disks always stays intact. */
final class DiskFaults {
    private final Trace trace;
    private final Dice dice;
    private final Episodes episodes;
    private final Operator operator;
    private final Map<SimulatedNode, List<Disk.Image>> oldCopies = new HashMap<>();

    DiskFaults(SimulatedCluster cluster, Dice dice, Episodes episodes, Operator operator) {
        this.trace = cluster.world().trace();
        this.dice = dice;
        this.episodes = episodes;
        this.operator = operator;
    }

    private List<Disk> someDisks(SimulatedNode node) {
        return dice.some(node.disks(), dice.pick(1, 2));
    }

    void slowDown(SimulatedNode node) {
        long flush = dice.spread(10 * MILLISECOND, 300 * MILLISECOND);
        trace.note("* a flush on {} takes up to {} ms", node, flush / MILLISECOND);
        for (Disk disk : someDisks(node)) {
            disk.setSlowness(flush);
            episodes.endLater(() -> disk.setSlowness(0));
        }
    }

    void hang(SimulatedNode node) {
        long duration = episodes.anyDuration();
        for (Disk disk : someDisks(node)) {
            trace.note("* the {} disk of {} hangs for {} ms", kind(node, disk), node, duration / MILLISECOND);
            disk.hang(duration, dice.nextBoolean());
            episodes.endAfter(duration, () -> disk.hang(0, false));
        }
    }

    void fill(SimulatedNode node) {
        List<Disk> disks = someDisks(node);
        trace.note("* a disk of {} is full", node);
        disks.forEach(disk -> disk.setFull(true));
        episodes.endLater(() -> {
            trace.note("* the disk of {} has room again", node);
            disks.forEach(disk -> disk.setFull(false));
        });
    }

    void empty(SimulatedNode node) {
        if (operator.tryToDamage(node)) {
            node.kill();
            trace.note("* {} gets an empty disk", node);
            node.disks().forEach(Disk::wipe);
            episodes.endLater(() -> operator.start(node));
        }
    }

    /** A damaged disk cannot show that it never had a cluster, and rightly stops one from being founded. */
    void corrupt(SimulatedNode node) {
        if (operator.founded() && operator.tryToDamage(node)) {
            Disk disk = dice.pick(node.disks());
            trace.note("* the {} disk of {} is corrupt", kind(node, disk), node);
            disk.corrupt();
        }
    }

    boolean hasCopy(SimulatedNode node) {
        return oldCopies.containsKey(node);
    }

    void keepCopy(SimulatedNode node) {
        oldCopies.put(node, node.disks().stream().map(Disk::image).toList());
    }

    /**
     * Nothing can expose an old copy if those who know better are out of reach. So either the operator says that it is
     * one, or the node returns to a calm cluster.
     *
     * @return whether it is left to the others to notice, so that the calm must last until the node is ready
     */
    boolean putBackCopy(SimulatedNode node, boolean calm) {
        List<Disk.Image> copy = oldCopies.get(node);
        if (copy == null || !operator.tryToDamage(node)) {
            return false;
        }
        node.kill();
        trace.note(
                calm ? "* {} gets an old copy of its disk in secret" : "* {} gets an old copy of its disk, and is told",
                node);
        node.logDisk().restore(copy.getFirst());
        node.tableDisk().restore(copy.getLast());
        NodeSettings settings = node.settings();
        node.setSettings(new NodeSettings(settings.cluster().withDiskRestored(!calm), settings.engine()));
        episodes.endLater(() -> operator.start(node));
        return calm;
    }

    private static String kind(SimulatedNode node, Disk disk) {
        return disk == node.logDisk() ? "log" : "table";
    }
}
