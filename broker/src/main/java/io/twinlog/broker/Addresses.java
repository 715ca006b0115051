package io.twinlog.broker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.stream.Stream;

/** The seat addresses that a broker was given. A client keeps to the cluster that it meets first, so their order matters. */
record Addresses(List<String> given) {
    /**
     * A seat of a cluster that was given up may run on. So the next try begins at the node that refused, or else at another.
     *
     * @param last where the last try began
     * @param seats the addresses of that cluster, of which the broker may have been given only some
     */
    String after(String last, String refusal, List<String> seats) {
        return Stream.concat(given.stream(), seats.stream())
                .filter(address -> refusal.contains(address + ":"))
                .findFirst()
                .orElse(given.get((given.indexOf(last) + 1) % given.size()));
    }

    List<String> beginningAt(String first) {
        List<String> inOrder = new ArrayList<>(given);
        if (inOrder.contains(first)) {
            Collections.rotate(inOrder, -inOrder.indexOf(first));
        } else {
            inOrder.add(0, first);
        }
        return inOrder;
    }
}
