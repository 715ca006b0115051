package io.twinlog.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Base64;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;

/** Signs with each root hash, which only nodes have. While the root token is being changed, two nodes may have only one in common. */
final class NodeSeal {
    private static final String ALGORITHM = "HmacSHA256";

    private NodeSeal() {}

    static String of(byte[] content, List<String> rootHashes) {
        return rootHashes.stream().map(root -> signature(content, root)).collect(Collectors.joining(" "));
    }

    static boolean isIn(String words, byte[] content, List<String> rootHashes) {
        return rootHashes.stream()
                .map(root -> signature(content, root).getBytes(UTF_8))
                .anyMatch(own -> Stream.of(words.split(" ", -1))
                        .anyMatch(given -> MessageDigest.isEqual(own, given.getBytes(UTF_8))));
    }

    private static String signature(byte[] content, String rootHash) {
        try {
            Mac mac = Mac.getInstance(ALGORITHM);
            mac.init(new SecretKeySpec(rootHash.getBytes(UTF_8), ALGORITHM));
            return Base64.getEncoder().encodeToString(mac.doFinal(content));
        } catch (GeneralSecurityException e) {
            throw new IllegalStateException("every JDK has " + ALGORITHM, e);
        }
    }
}
