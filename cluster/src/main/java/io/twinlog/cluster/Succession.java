package io.twinlog.cluster;

import io.twinlog.cluster.ClusterStatus.Contact;
import io.twinlog.cluster.ClusterStatus.Role;
import io.twinlog.cluster.ClusterStatus.SeatStatus;
import java.util.Comparator;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/**
 * Who takes over from a leader. Followers stand for election in the order of their names, going round from the leader's,
 * and a hand-over prefers the same order. So each node can tell for itself whether it should keep warm.
 */
public final class Succession {
    private static final int FOLLOWERS_FOR_TWO_HEIRS = 6;

    private Succession() {}

    public static Comparator<String> orderAfter(String leader) {
        return Comparator.comparing((String seat) -> seat.compareTo(leader) <= 0)
                .thenComparing(Comparator.naturalOrder());
    }

    /** Whether this node is an <i>heir</i>: among the first in line, or the first that would outlive the leader's rack. */
    public static boolean isHeir(ClusterStatus status) {
        String leader = status.disk().leader();
        if (leader == null || !status.ready()) {
            return false;
        }
        List<String> line = status.seats().stream()
                .filter(seat ->
                        seat.contact() == Contact.HEARD && seat.disk() == Role.VOTER && seat.memory() == Role.VOTER)
                .map(SeatStatus::name)
                .filter(seat -> !seat.equals(leader))
                .sorted(orderAfter(leader))
                .toList();
        Map<String, String> racks = status.links().racks();
        String leadersRack = racks.getOrDefault(leader, "");
        Stream<String> outsideRack =
                line.stream().filter(seat -> !racks.getOrDefault(seat, "").equals(leadersRack));
        // Warming up takes longer than a second failure may. In a small cluster, two at once would slow every commit.
        int heirs = line.size() >= FOLLOWERS_FOR_TWO_HEIRS ? 2 : 1;
        return Stream.concat(line.stream().limit(heirs), outsideRack.limit(1)).anyMatch(status.node()::equals);
    }
}
