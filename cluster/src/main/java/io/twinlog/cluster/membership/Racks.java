package io.twinlog.cluster.membership;

import io.twinlog.cluster.ClusterSettings;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.messages.ClusterConfig;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;

/** Where the seats stand, as each last said. The rack of a seat that has named none, or has never been heard, is empty. */
public final class Racks {
    private final String own;
    private final Map<String, String> bySeat = new HashMap<>();

    Racks(ClusterSettings settings) {
        own = settings.links().rack();
        bySeat.put(settings.name(), own);
    }

    String of(String seat) {
        return bySeat.getOrDefault(seat, "");
    }

    public boolean isNear(String seat) {
        return of(seat).equals(own);
    }

    /** Whether they are one seat, or have named the same rack. */
    public boolean areTogether(String one, String other) {
        return one.equals(other) || (!of(one).isEmpty() && of(one).equals(of(other)));
    }

    public Map<String, String> named(ClusterConfig config) {
        Map<String, String> named = new TreeMap<>();
        config.allSeats().stream().filter(seat -> !of(seat).isEmpty()).forEach(seat -> named.put(seat, of(seat)));
        return named;
    }

    public void learn(String seat, String rack, ClusterConfig config) {
        if (!rack.equals(bySeat.put(seat, rack)) && bySeat.size() > 4 * Seat.MAX_SEATS) {
            bySeat.keySet().retainAll(config.allSeats());
        }
    }

    /** Whether the voting seats outside any one rack are a majority. It is false unless every one of them has named its rack. */
    public boolean mayLoseAny(List<String> voting, Predicate<Predicate<String>> canGoOnWith) {
        return !voting.isEmpty()
                && voting.stream()
                        .map(this::of)
                        .allMatch(lost -> !lost.isEmpty()
                                && canGoOnWith.test(seat -> voting.contains(seat) && !of(seat).equals(lost)));
    }
}
