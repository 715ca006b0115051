package io.twinlog.core.cluster.roles;

import io.twinlog.core.cluster.membership.Context;
import io.twinlog.core.cluster.messages.DiskTestimony;
import io.twinlog.core.cluster.messages.DiskTestimony.Trust;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;

/** The waits of this node's disk and of the others', for an operator who may ask any node. */
final class DiskWaits {
    private final Map<String, DiskTestimony> bySeat = new TreeMap<>();
    private final String self;

    DiskWaits(Context context, SeatedNode node) {
        self = context.name();
        bySeat.put(self, node.disk.testimony());
        // With a leader, another node's wait holds up nothing here.
        if (node.diskLeader() == null) {
            node.peers
                    .present()
                    .forEach(peer -> bySeat.put(peer.seat, peer.report().diskTestimony()));
        }
    }

    /** The seats that {@code twinlog seats lost} would stop the disks from waiting for. */
    List<String> awaited() {
        return bySeat.values().stream()
                .flatMap(testimony -> testimony.awaited().stream())
                .filter(seat -> !seat.equals(self))
                .distinct()
                .sorted()
                .toList();
    }

    /** Sentences to follow the reason why this node is not ready; empty if no disk waits. */
    String describe() {
        String known = others(Trust.OLD, "old copies") + others(Trust.FORKED, "forked from the cluster's history");
        List<String> awaited = awaited();
        if (awaited.isEmpty()) {
            return known;
        }
        String waiting = bySeat.entrySet().stream()
                .filter(seat -> !seat.getValue().awaited().isEmpty())
                .map(Map.Entry::getKey)
                .collect(Collectors.joining(", "));
        return known + ". " + String.join(", ", awaited) + " may hold commits that the disks of " + waiting
                + " have lost. Bring them back, or give up any such commits with: twinlog seats lost "
                + String.join(" ", awaited);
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
