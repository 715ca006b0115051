package io.twinlog.cluster.membership;

import java.util.HashSet;
import java.util.Set;

/** The seats whose cores are full of other work, as each last said. A leader lets no commit wait for them if it can help it. */
public final class BusySeats {
    private final Set<String> seats = new HashSet<>();

    public void note(String seat, boolean isBusy) {
        if (isBusy) {
            seats.add(seat);
        } else {
            seats.remove(seat);
        }
    }

    public boolean has(String seat) {
        return seats.contains(seat);
    }
}
