package io.twinlog.client.internal;

import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Keeps connections to the seats that will most likely succeed the lock manager, so that a failover needs no handshake. Seats
 * stand for election in the order of their names, which is also the order in which a welcome lists them.
 */
final class StandbyConnections {
    /** The first in line loses the election if it is slow at that moment, or lacks the last entry. */
    private static final int SUCCESSORS = 2;

    private final NodeDirectory nodes;
    private final Timing timing;
    private @Nullable Connection manager;
    private List<KnownNode> successors = List.of();
    /** Those, and the failed seats ahead of them, which may be coming back. */
    private final List<KnownNode> dialled = new ArrayList<>();

    private long pause;
    private long reviewAt;

    StandbyConnections(NodeDirectory nodes, Timing timing) {
        this.nodes = nodes;
        this.timing = timing;
    }

    @Nullable
    KnownNode first() {
        return successors.isEmpty() ? null : successors.get(0);
    }

    List<KnownNode> successors() {
        return successors;
    }

    boolean keeps(KnownNode seat) {
        return dialled.contains(seat);
    }

    /** Call this only while the lock manager answers. */
    void tick(Connection current, long now) {
        if (current == manager && now < reviewAt) {
            return;
        }
        List<KnownNode> chosen = current == manager ? connectToFirstInLine(current.node) : List.of();
        boolean changed = current != manager || !chosen.equals(successors);
        pause = changed ? Timing.FIRST_STANDBY_REVIEW : Math.min(2 * pause, Timing.LONGEST_STANDBY_REVIEW);
        reviewAt = now + timing.jitter(pause + 8 * timing.crowdDelay());
        manager = current;
        successors = chosen;
    }

    /** A seat that has failed is dialled too, but counts only once it has welcomed this client. */
    private List<KnownNode> connectToFirstInLine(KnownNode leader) {
        List<KnownNode> chosen = new ArrayList<>();
        dialled.clear();
        for (KnownNode seat : lineAfter(leader)) {
            if (chosen.size() == SUCCESSORS) {
                break;
            }
            dialled.add(seat);
            if (nodes.connectIfRested(seat, timing.now()) != null && seat.problem == null) {
                chosen.add(seat);
            }
        }
        return chosen;
    }

    private List<KnownNode> lineAfter(KnownNode leader) {
        List<KnownNode> line =
                new ArrayList<>(nodes.seats().stream().map(nodes::at).toList());
        if (line.contains(leader)) {
            Collections.rotate(line, -line.indexOf(leader));
        } else {
            // It was reached by another address than its seat's. Its place shows as the seats tell their names.
            line.sort(Comparator.comparing(seat -> !seat.name.isEmpty() && seat.name.compareTo(leader.name) < 0));
        }
        line.removeIf(seat -> seat.name.equals(leader.name));
        return line;
    }
}
