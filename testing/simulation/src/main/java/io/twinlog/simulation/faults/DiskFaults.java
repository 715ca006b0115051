package io.twinlog.simulation.faults;

import static io.twinlog.simulation.world.Time.MILLISECOND;

import io.twinlog.simulation.OldCopies;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.StoredIdentity;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Disk;
import io.twinlog.simulation.world.Trace;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Slow, hung, full, empty, corrupt and old disks. A majority of the disks always stays intact. */
final class DiskFaults {
    /** @param clusterId zero if the disk had yet to join a cluster */
    private record Copy(Runnable restore, long clusterId) {
        static Copy of(SimulatedNode node) {
            return new Copy(OldCopies.take(node), StoredIdentity.of(node).clusterId());
        }
    }

    private final SimulatedCluster cluster;
    private final Trace trace;
    private final Dice dice;
    private final Episodes episodes;
    private final Operator operator;
    private final Map<SimulatedNode, Copy> oldCopies = new HashMap<>();

    DiskFaults(SimulatedCluster cluster, Dice dice, Episodes episodes, Operator operator) {
        this.cluster = cluster;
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

    /** Puts back the copies that earlier calls took, if there are any, and takes new ones. */
    void useOldDisks(List<SimulatedNode> nodes) {
        for (SimulatedNode node : nodes) {
            Copy copy = oldCopies.get(node);
            if (copy != null && putBack(node, copy)) {
                episodes.endLater(() -> operator.start(node));
            }
        }
        operator.inService().stream()
                .filter(other -> !oldCopies.containsKey(other) || dice.chance(0.2))
                .forEach(other -> oldCopies.put(other, Copy.of(other)));
    }

    /** The largest minority misses some commits. Then it meets disks that have lost them, while all who know are cut off. */
    void hideWitnesses(SimulatedNode node) {
        List<SimulatedNode> others =
                operator.seated().stream().filter(other -> other != node).toList();
        List<SimulatedNode> stale = dice.some(others, operator.seated().size() / 2);
        List<SimulatedNode> rest =
                others.stream().filter(other -> !stale.contains(other)).toList();
        Map<SimulatedNode, Copy> copies = new LinkedHashMap<>();
        Stream.concat(Stream.of(node), dice.some(rest, dice.pick(0, 1, 1, 3)).stream())
                .forEach(copied -> copies.put(copied, Copy.of(copied)));
        cluster.isolate(stale);
        episodes.endLater(() -> {
            cluster.heal();
            copies.entrySet().removeIf(copy -> episodes.ending() || !putBack(copy.getKey(), copy.getValue()));
            if (!copies.isEmpty()) {
                if (dice.nextBoolean()) {
                    stale.forEach(dice.nextBoolean() ? SimulatedNode::kill : SimulatedNode::cutPower);
                    stale.forEach(operator::start);
                }
                cluster.isolate(rest.stream()
                        .filter(other -> !copies.containsKey(other))
                        .toList());
                copies.keySet().forEach(operator::start);
                episodes.endAfter(episodes.anyDuration() + episodes.anyDuration(), cluster::heal);
            }
        });
    }

    private boolean putBack(SimulatedNode node, Copy copy) {
        boolean flagged = dice.chance(0.2) || node.settings().cluster().trustDisks();
        if (isOfAnotherCluster(copy) || !operator.tryToRollBack(node)) {
            return false;
        }
        if (dice.chance(0.7)) {
            node.cutPower();
        } else {
            node.kill();
        }
        trace.note(
                flagged
                        ? "* {} gets an old copy of its disk, and is told"
                        : "* {} gets an old copy of its disk in secret",
                node);
        copy.restore().run();
        OldCopies.flag(node, flagged);
        return true;
    }

    /** A founder whose disk goes back before it has told anyone founds again. Its first cluster's folder is rightly refused. */
    private boolean isOfAnotherCluster(Copy copy) {
        return copy.clusterId() != 0
                && cluster.nodes().stream()
                        .mapToLong(node -> StoredIdentity.of(node).clusterId())
                        .anyMatch(stored -> stored != 0 && stored != copy.clusterId());
    }

    private static String kind(SimulatedNode node, Disk disk) {
        return disk == node.logDisk() ? "log" : "table";
    }
}
