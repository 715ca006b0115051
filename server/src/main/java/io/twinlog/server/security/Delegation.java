package io.twinlog.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;

/**
 * Lets a node act for a credential that has a {@link Mandate}, on any node. Sessions with its token have the credential's name and caps,
 * and end when that changes, but they may use the mandate's tables. The token is signed with the root hashes, which only nodes have, so
 * it must never reach the credential's holder.
 */
public record Delegation(Mandate mandate, String token) {
    /** No other token begins so. */
    private static final String PREFIX = "for ";

    static Delegation of(Credential credential, Mandate mandate, List<String> rootHashes) {
        return new Delegation(mandate, PREFIX + credential.hash() + " " + NodeSeal.of(signed(credential), rootHashes));
    }

    /** The hash of the credential that a token claims to act for, if it is of this kind. */
    static Optional<String> hashIn(String token) {
        return token.startsWith(PREFIX) ? Optional.of(token.split(" ", -1)[1]) : Optional.empty();
    }

    static boolean isSigned(String token, Credential credential, List<String> rootHashes) {
        return NodeSeal.isIn(token, signed(credential), rootHashes);
    }

    /** It covers the rights, so that no operation goes on under a mandate that has been replaced. */
    private static byte[] signed(Credential credential) {
        return (credential.hash() + " " + credential).getBytes(UTF_8);
    }

    @Override
    public String toString() {
        return mandate.toString();
    }
}
