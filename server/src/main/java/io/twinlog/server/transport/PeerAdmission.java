package io.twinlog.server.transport;

import io.twinlog.server.security.Tokens;
import java.util.Collections;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;

/**
 * Which nodes this one talks to. Nodes hand each other every row, so one that asked its clients for less than the others
 * would give those rows away. Either both sides ask for credentials or neither does. Without TLS, which would show that
 * the caller belongs, they must also share a root hash.
 *
 * @param rootHashes none if this node asks for no credentials
 * @param couldRestart whether this node's files would let it start again
 */
public record PeerAdmission(Supplier<List<String>> rootHashes, BooleanSupplier couldRestart) {
    public static final PeerAdmission OPEN = new PeerAdmission(List::of, () -> true);

    PeerHello.Pass pass(boolean onlyAsks) {
        return new PeerHello.Pass(proofs(), onlyAsks);
    }

    private List<String> proofs() {
        return rootHashes.get().stream()
                .map(hash -> Tokens.hash("node " + hash))
                .toList();
    }

    /** @param certified whether the caller has shown a node's certificate */
    boolean admits(PeerHello hello, boolean certified) {
        List<String> own = proofs();
        PeerHello.Pass pass = hello.pass();
        if (own.isEmpty() || pass.proofs().isEmpty()) {
            return own.isEmpty() && pass.proofs().isEmpty();
        }
        return certified || !Collections.disjoint(own, pass.proofs());
    }
}
