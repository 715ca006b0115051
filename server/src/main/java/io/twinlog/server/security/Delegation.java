package io.twinlog.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/**
 * Lets a node act for a credential that has a {@link Mandate}, on any node. Sessions with its token have the credential's name and caps,
 * and end when that changes, but they may use the mandate's tables. The token is signed with the root hashes, which only nodes have, so
 * it must never reach the credential's holder.
 */
public record Delegation(Mandate mandate, String token) {
    /** No other token begins so. */
    private static final String PREFIX = "for ";

    private static final String ALGORITHM = "HmacSHA256";

    /** While the root token is being changed, two nodes may have only one of its hashes in common. */
    static Delegation of(Credential credential, Mandate mandate, List<String> rootHashes) {
        return new Delegation(
                mandate,
                rootHashes.stream()
                        .map(root -> signature(credential, root))
                        .collect(Collectors.joining(" ", PREFIX + credential.hash() + " ", "")));
    }

    /** The hash of the credential that a token claims to act for, if it is of this kind. */
    static Optional<String> hashIn(String token) {
        return token.startsWith(PREFIX) ? Optional.of(token.split(" ", -1)[1]) : Optional.empty();
    }

    static boolean isSigned(String token, Credential credential, List<String> rootHashes) {
        return rootHashes.stream()
                .map(root -> signature(credential, root).getBytes(UTF_8))
                .anyMatch(own -> Stream.of(token.split(" ", -1))
                        .anyMatch(given -> MessageDigest.isEqual(own, given.getBytes(UTF_8))));
    }

    /** It covers the rights, so that no operation goes on under a mandate that has been replaced. */
    private static String signature(Credential credential, String rootHash) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(rootHash.getBytes(UTF_8), ALGORITHM));
            return Base64.getEncoder()
                    .encodeToString(mac.doFinal((credential.hash() + " " + credential).getBytes(UTF_8)));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }

    @Override
    public String toString() {
        return mandate.toString();
    }
}
