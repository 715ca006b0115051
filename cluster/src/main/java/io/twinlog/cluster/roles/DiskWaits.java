package io.twinlog.cluster.roles;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.DiskReport;
import io.twinlog.cluster.messages.DiskTestimony;
import io.twinlog.cluster.messages.DiskTestimony.Trust;
import io.twinlog.raft.Member;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The waits of this node's disk and of the others', for an operator who may ask any node. */
final class DiskWaits {
    private final Map<String, DiskTestimony> bySeat = new TreeMap<>();
    private final String self;
    private final Peers peers;
    private final FolderMigration migration;
    /** The seats whose disks are new or were set aside, if the others are too few ever to elect a leader. */
    private final List<String> tooManyBlank;

    DiskWaits(ClusterContext context, SeatedNode node) {
        self = context.name();
        bySeat.put(self, node.disk.reporter.testimony());
        peers = node.peers;
        migration = node.migration;
        tooManyBlank = node.members.diskLeader() == null ? tooManyBlank(context, node) : List.of();
        // With a leader, another node's wait holds up nothing here.
        if (node.members.diskLeader() == null) {
            node.peers
                    .present()
                    .forEach(peer -> bySeat.put(peer.seat, peer.report().diskTestimony()));
        }
    }

    private static List<String> tooManyBlank(ClusterContext context, SeatedNode node) {
        Map<String, DiskReport> disks = new TreeMap<>(Map.of(context.name(), node.disk.reporter.report()));
        node.peers.present().forEach(peer -> disks.put(peer.seat, peer.report().disk()));
        List<String> blank = disks.entrySet().stream()
                .filter(disk -> !disk.getValue().configuration().members().isEmpty())
                .map(disk -> new Member(disk.getKey(), disk.getValue().diskId()))
                .filter(disk -> disks.values().stream()
                        .noneMatch(any -> any.configuration().contains(disk)))
                .map(Member::seat)
                .toList();
        return context.config().hasMajority(seat -> !blank.contains(seat)) ? List.of() : blank;
    }

    boolean waitsFor(String seat) {
        return migration.awaited().contains(seat)
                || (!seat.equals(self)
                        && bySeat.values().stream()
                                .anyMatch(testimony -> testimony.awaited().contains(seat)));
    }

    /** The seats to name in the advice to run {@code twinlog seats lost}. */
    List<String> awaited() {
        if (!migration.awaited().isEmpty()) {
            return migration.awaited();
        }
        return bySeat.values().stream()
                .flatMap(testimony -> testimony.awaited().stream())
                .filter(seat -> !seat.equals(self) && !peers.mayBeHealing() && !isWorking(peers.get(seat)))
                .distinct()
                .sorted()
                .toList();
    }

    /** A seat that answers holds a disk up only if its own disk does not work. */
    private static boolean isWorking(Peer peer) {
        return peer.inTouch()
                && (peer.standing().diskHealthy() || peer.standing().diskPhase() == DiskPhase.CHECKING);
    }

    /** Sentences to follow the reason why this node is not ready; empty if no disk waits. */
    String describe() {
        if (!migration.awaited().isEmpty()) {
            return ". The data folders are of release 0.4.0 or earlier, and are migrated only with every seat present. Start "
                    + String.join(", ", awaited())
                    + " on this release, or give up any commits that only they hold with:"
                    + " twinlog seats lost " + String.join(" ", awaited()) + moves(awaited());
        }
        if (!tooManyBlank.isEmpty()) {
            return ". The disks of " + String.join(", ", tooManyBlank)
                    + " are new or were set aside, so too few are left to make a majority."
                    + " Restore a backup, or go on from one disk with: twinlog recover";
        }
        String known = others(Trust.OLD, "old copies") + others(Trust.FORKED, "forked from the cluster's history");
        List<String> awaited = awaited();
        String obstacle = Era.obstacle(peers);
        String clocks = obstacle.isEmpty() ? "" : ". But " + obstacle;
        if (awaited.isEmpty()) {
            return waitsForOldDisks()
                    ? known + ". If half of the disks or more are old, their nodes need --disk-restored" + clocks
                    : known + moves(outOfTouch());
        }
        String waiting = bySeat.entrySet().stream()
                .filter(seat -> !seat.getValue().awaited().isEmpty())
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(", "));
        String seats = String.join(", ", awaited);
        String command = "twinlog seats lost " + String.join(" ", awaited) + clocks + moves(awaited);
        if (bySeat.values().stream().anyMatch(testimony -> testimony.trust() != Trust.SOUND)) {
            return known + ". " + seats + " may hold commits that the disks of " + waiting
                    + " lack. Bring them back, or give up any such commits with: " + command;
        }
        return ". Too few seats have confirmed that the disks of " + waiting
                + " are current, which they must after a restart."
                + " Bringing back " + seats
                + " ends the wait. So does this command, which loses nothing unless a data folder is an old copy or"
                + " the wrong one. But if the memory tables are gone, only the root token then works until you confirm the"
                + " credentials, watches get a gap, and RabbitMQ loses its connections. The command is: " + command;
    }

    private List<String> outOfTouch() {
        return peers.seated().stream()
                .filter(peer -> !peer.inTouch())
                .map(peer -> peer.seat)
                .toList();
    }

    /** A node whose own disk is old has said as much already. */
    private boolean waitsForOldDisks() {
        return Objects.requireNonNull(bySeat.get(self)).trust() == Trust.SOUND
                && bySeat.values().stream().anyMatch(testimony -> testimony.trust() == Trust.OLD);
    }

    /** A seat that is heard from another address is still answered at the old one. */
    private String moves(List<String> awaited) {
        return awaited.stream()
                .flatMap(seat -> peers.get(seat).otherAddress().map(address -> new Seat(seat, address)).stream())
                .map(seat -> ". If %1$s has moved, run: twinlog seats replace %1$s %2$s".formatted(seat.name(), seat))
                .collect(Collectors.joining());
    }

    private String others(Trust trust, String label) {
        String seats = bySeat.entrySet().stream()
                .filter(seat ->
                        seat.getValue().trust() == trust && !seat.getKey().equals(self))
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(", "));
        return seats.isEmpty() ? "" : "; disks that are " + label + ": " + seats;
    }
}
