package io.twinlog.server.security;

import io.twinlog.ports.Access;
import io.twinlog.ports.Authenticator;
import io.twinlog.ports.Caps;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.function.BinaryOperator;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import java.util.stream.Collectors;

/**
 * A node's copy of the cluster's credentials. The root credential is not among those: it comes from each node's
 * settings, so it works while the cluster does not.
 */
public final class Credentials implements Authenticator {
    static final String UNREAD = "this node has yet to read the cluster's present credentials";

    private static final String UNSURE =
            "the token is unknown to this node, which is out of touch and cannot tell whether it is new";

    private final Map<GrantedAccess, Runnable> revocations = new HashMap<>();
    /** For each credential that has changed unknown to this node's log, the version of that change. */
    private final Map<String, Version> withheld = new HashMap<>();

    private final Map<Credential, Caps> capsInUse = new HashMap<>();
    private volatile List<String> rootHashes = List.of();
    private List<Credential> stored = List.of();
    private Map<String, Credential> byHash = Map.of();
    /** Why a good token may be missing, or empty. */
    private String barred = UNREAD;

    private volatile BooleanSupplier isRecent = () -> true;

    public Credentials(List<String> rootHashes) {
        replaceRoot(rootHashes);
    }

    /** The look-up's timing can tell only about hashes, which give no token away. */
    @Override
    public Access admit(String token, Runnable onRevoked) {
        if (token.isEmpty()) {
            throw ErrorCode.UNAUTHENTICATED.failure("this cluster needs a token");
        }
        String hash = hashOf(token);
        synchronized (this) {
            Credential credential = byHash.get(hash);
            if (credential == null && isUnsureOf(token)) {
                throw ErrorCode.UNAVAILABLE.failure(UNSURE);
            } else if (credential == null) {
                throw barred.isEmpty()
                        ? ErrorCode.UNAUTHENTICATED.failure("the token is unknown, or has been revoked")
                        : ErrorCode.UNAVAILABLE.failure(barred);
            }
            if (withheld.containsKey(credential.name())) {
                throw ErrorCode.UNAVAILABLE.failure("this node has yet to read a change of the credential");
            }
            GrantedAccess access = new GrantedAccess(
                    credential,
                    Delegation.hashIn(token).isEmpty() ? credential.rights() : delegatedRights(token, credential),
                    capsInUse.computeIfAbsent(
                            withoutToken(credential), _ -> credential.rights().newCaps()),
                    this);
            revocations.put(access, onRevoked);
            return access;
        }
    }

    private static String hashOf(String token) {
        return Delegation.hashIn(token).orElseGet(() -> Tokens.hash(token));
    }

    private Rights delegatedRights(String token, Credential credential) {
        return credential
                .rights()
                .mandate()
                .filter(_ -> Delegation.isSigned(token, credential, rootHashes))
                .map(Rights::actingFor)
                .orElseThrow(() -> ErrorCode.UNAUTHENTICATED.failure(
                        "the credential has just changed, or two nodes have no root hash in common"));
    }

    public static boolean hasMandate(Access caller) {
        return caller instanceof GrantedAccess granted && granted.mandate().isPresent();
    }

    /** Empty unless the caller has a mandate. It ends with the very token that the caller has shown. */
    public synchronized Optional<Delegation> delegationFor(Access caller) {
        return caller instanceof GrantedAccess granted
                ? granted.mandate().map(mandate -> Delegation.of(granted.credential(), mandate, rootHashes))
                : Optional.empty();
    }

    /** It is never empty, and must not reach a caller. */
    public String seal(byte[] content) {
        return "node " + NodeSeal.of(content, rootHashes);
    }

    boolean isSealed(byte[] content, String seal) {
        return NodeSeal.isIn(seal, content, rootHashes);
    }

    @Override
    public boolean isUnsureOf(String token) {
        if (token.isEmpty() || isRecent.getAsBoolean()) {
            return false;
        }
        String hash = hashOf(token);
        synchronized (this) {
            return barred.isEmpty() && !byHash.containsKey(hash);
        }
    }

    /** @param test whether the list is known to lack no token that can be in use. Any thread may run it */
    void refuseForGoodOnlyIf(BooleanSupplier test) {
        isRecent = test;
    }

    private static Credential withoutToken(Credential credential) {
        return new Credential(credential.name(), "", credential.rights());
    }

    synchronized void forget(GrantedAccess access) {
        revocations.remove(access);
    }

    synchronized Credential shared(Credential credential) {
        Credential known = byHash.get(credential.hash());
        return known != null && known.equals(credential) ? known : credential;
    }

    public void replace(List<Credential> credentials) {
        replace(credentials, "");
    }

    /** @param whyIncomplete what to tell any other token, or empty if it can only be unknown */
    synchronized void replace(List<Credential> credentials, String whyIncomplete) {
        stored = List.copyOf(credentials);
        barred = whyIncomplete;
        update();
    }

    /** Until the next {@link #replace}, every token but root's is sent to another node. */
    synchronized void bar(String reason) {
        replace(List.of(), reason);
    }

    synchronized boolean areBarredFor(String... reasons) {
        return List.of(reasons).contains(barred);
    }

    /** Sends the credentials' tokens to other nodes until {@link #onReadThrough} that version. False if too many would wait so. */
    synchronized boolean withhold(Set<String> names, Version change, int most) {
        long added = names.stream().filter(name -> !withheld.containsKey(name)).count();
        if (names.contains(Credential.ROOT) || withheld.size() + added > most) {
            return false;
        }
        names.forEach(name -> withheld.merge(name, change, BinaryOperator.maxBy(Comparator.naturalOrder())));
        revokeIf(credential -> names.contains(credential.name()));
        return true;
    }

    synchronized void onReadThrough(Version read) {
        withheld.values().removeIf(change -> change.compareTo(read) <= 0);
    }

    public synchronized void replaceRoot(List<String> hashes) {
        rootHashes = hashes;
        update();
    }

    /** Ends every connection whose credential has gone or changed. */
    private void update() {
        Map<String, Credential> next = new HashMap<>();
        stored.stream()
                .filter(credential -> !credential.name().equals(Credential.ROOT))
                .forEach(credential -> next.put(credential.hash(), credential));
        rootHashes.forEach(hash -> next.put(hash, new Credential(Credential.ROOT, hash, Rights.ALL)));
        if (next.equals(byHash)) {
            return;
        }
        byHash = next;
        capsInUse
                .keySet()
                .retainAll(revocations.keySet().stream()
                        .map(access -> withoutToken(access.credential()))
                        .collect(Collectors.toSet()));
        revokeIf(credential -> !credential.equals(next.get(credential.hash())));
    }

    private void revokeIf(Predicate<Credential> ended) {
        Map.copyOf(revocations).forEach((access, revoke) -> {
            if (ended.test(access.credential())) {
                revoke.run();
            }
        });
    }
}
