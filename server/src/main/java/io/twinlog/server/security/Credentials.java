package io.twinlog.server.security;

import io.twinlog.protocol.ErrorCode;
import java.util.HashMap;
import java.util.List;
import java.util.Map;

/**
 * A node's copy of the cluster's credentials. The root credential is not among those: it comes from each node's
 * settings, so it works while the cluster does not.
 */
public final class Credentials implements Authenticator {
    private final Credential root;
    private final Map<GrantedAccess, Runnable> revocations = new HashMap<>();
    private Map<String, Credential> byHash;
    private boolean loaded;

    public Credentials(String rootHash) {
        root = new Credential(Credential.ROOT, rootHash, Rights.ALL);
        byHash = Map.of(rootHash, root);
    }

    /** The look-up's timing can tell only about hashes, which give no token away. */
    @Override
    public Access admit(String token, Runnable onRevoked) {
        if (token.isEmpty()) {
            throw ErrorCode.UNAUTHENTICATED.failure("this cluster needs a token");
        }
        String hash = Tokens.hash(token);
        synchronized (this) {
            Credential credential = byHash.get(hash);
            if (credential == null) {
                throw loaded
                        ? ErrorCode.UNAUTHENTICATED.failure("the token is unknown, or has been revoked")
                        : ErrorCode.UNAVAILABLE.failure("this node has not yet read the cluster's credentials");
            }
            GrantedAccess access = new GrantedAccess(credential, this::forget);
            revocations.put(access, onRevoked);
            return access;
        }
    }

    private synchronized void forget(GrantedAccess access) {
        revocations.remove(access);
    }

    /** Ends every connection whose credential has gone or changed. */
    public synchronized void replace(List<Credential> credentials) {
        Map<String, Credential> next = new HashMap<>();
        credentials.stream()
                .filter(credential -> !credential.name().equals(Credential.ROOT))
                .forEach(credential -> next.put(credential.hash(), credential));
        next.put(root.hash(), root);
        loaded = true;
        if (next.equals(byHash)) {
            return;
        }
        byHash = next;
        Map.copyOf(revocations).forEach((access, revoke) -> {
            if (!access.credential().equals(next.get(access.credential().hash()))) {
                revoke.run();
            }
        });
    }
}
