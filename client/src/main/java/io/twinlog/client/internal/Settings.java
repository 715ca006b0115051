package io.twinlog.client.internal;

import java.util.List;
import java.util.function.Supplier;

/**
 * What the core needs of a client's options.
 *
 * @param readFrom the nodes for reads and watches, best first; empty for one of the addresses at random
 */
public record Settings(
        List<String> addresses,
        List<String> readFrom,
        Supplier<String> token,
        boolean retryRefusals,
        Holdings holdings) {
    @Override
    public String toString() {
        return "Settings" + addresses;
    }
}
