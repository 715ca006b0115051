package io.twinlog.broker;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.broker.policy.Rights;
import io.twinlog.broker.policy.RightsTemplate;
import io.twinlog.broker.policy.TopicPattern;
import io.twinlog.protocol.Version;
import io.twinlog.registry.Claimant;
import java.nio.charset.StandardCharsets;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** One connection's user and password, from {@link Logins#open} to {@link Logins#end}. Only their thread changes it. */
public final class Login extends Chain<Login> {
    public enum Verdict {
        ACCEPTED,
        /** The user has no row, and is left to the broker's own checks. */
        UNKNOWN_USER,
        BAD_USER,
        BAD_ID
    }

    /** What a login needs of its user's row. Once a row has accepted its password, it needs that from then on. */
    enum Kind {
        PASSWORD,
        /** The same, for a broker that holds on to the login, and so has no use for {@link Logins#rolesInUse}. */
        PASSWORD_ONCE,
        /** The hash that has accepted the password before, whose {@link #fingerprint} a resumed connection has in its place. */
        SAME_HASH,
        ENABLED,
        PASSWORD_OR_NO_ROW,
        NOTHING,
        /** Like {@link #ENABLED}, but no change of the row ends it. */
        OBSERVER
    }

    /** Hears, on the thread of the logins, what becomes of a login after its verdict. It must not block. */
    @FunctionalInterface
    public interface Listener {
        /** Close the connection. It comes at most once. */
        void onRevoked();

        /** Its rights, its limits or the hash that accepts it may be new. */
        default void onChanged() {}
    }

    // A login swaps each of its futures for one of these when it completes, since the collector pays for every object
    // that it keeps.
    private static final CompletableFuture<Boolean> SLOW = CompletableFuture.completedFuture(true);
    private static final CompletableFuture<Boolean> QUICK = CompletableFuture.completedFuture(false);
    private static final Map<Verdict, CompletableFuture<Verdict>> VERDICTS =
            Stream.of(Verdict.values()).collect(Collectors.toMap(each -> each, CompletableFuture::completedFuture));

    final Kind kind;
    final String user;
    /** It is kept for a row that gets another hash of the same password. */
    final byte[] password;

    final @Nullable String clientId;

    /** See {@link #isSlowToCheck}. It completes before the password is checked. */
    volatile CompletableFuture<Boolean> firstRead = new CompletableFuture<>();

    volatile CompletableFuture<Verdict> verdict = new CompletableFuture<>();

    /** Null unless it is among its user's logins. */
    @Nullable
    Account account;

    /** The row that first accepted it was read no later than this. */
    volatile Version firstReadBy = Version.ZERO;

    /** No change of its user's row has ended it, up to the one that left this stamp. Zero if none is known. */
    volatile long provenStamp;

    /** Null once the login has ended. */
    volatile @Nullable Listener listener;
    /** The hash in the user's row that the password matches. Null while that is being found. */
    @Nullable
    PasswordHash match;

    /** How often it has lost its match. Each time, the search for the next has a deadline of its own. */
    int rehashes;

    /** Set while the broker's own checks alone stand for it. */
    volatile boolean isExternal;
    /** Null before a row has accepted it, and once it is revoked. */
    volatile @Nullable Grant grant;

    /** They count while it has no grant. */
    volatile Rights rights = Rights.NONE;

    /** Set when it is refused or revoked. */
    volatile @Nullable Cause refusal;

    /** Those of a grant are computed on first use. */
    private volatile @Nullable Granted granted;

    /** What it was last accepted with. */
    record Grant(User row, @Nullable PasswordHash hash) {
        boolean isBackedBy(User later) {
            return hash == null || later.passwords().contains(hash);
        }

        boolean equalsButForStamp(@Nullable Grant other) {
            return other != null && Objects.equals(hash, other.hash) && row.equalsButForStamp(other.row);
        }

        boolean hasHashAndRolesOf(Grant other) {
            return Objects.equals(hash, other.hash) && row.roles().equals(other.row.roles());
        }
    }

    private record Granted(Grant by, Rights rights) {}

    Login(Kind kind, String user, byte[] password, @Nullable String clientId, Listener listener) {
        this.kind = kind;
        this.user = user;
        this.password = password;
        this.clientId = clientId;
        this.listener = listener;
    }

    void onFirstRead(User row) {
        boolean isSlow = false;
        for (PasswordHash hash : row.passwords()) {
            isSlow |= hash.isSlow();
        }
        if (firstRead.complete(isSlow)) {
            firstRead = isSlow ? SLOW : QUICK;
        }
    }

    /** Only the first counts. */
    void onVerdict(Verdict reached) {
        if (verdict.complete(reached)) {
            verdict = Objects.requireNonNull(VERDICTS.get(reached));
        }
    }

    Optional<Cause> refusal() {
        return Optional.ofNullable(refusal);
    }

    boolean isFoundByPassword() {
        return kind != Kind.PASSWORD_ONCE && kind != Kind.SAME_HASH && kind != Kind.ENABLED && kind != Kind.OBSERVER;
    }

    public String user() {
        return user;
    }

    /** Fails if Twinlog does not answer, or the password cannot be checked now. */
    public CompletableFuture<Verdict> verdict() {
        return verdict;
    }

    /** Completes once Twinlog has answered, with whether the check of the password may take long. */
    public CompletableFuture<Boolean> isSlowToCheck() {
        return firstRead.copy();
    }

    /** Whether it no longer follows its user's changes. */
    public boolean hasEnded() {
        return listener == null;
    }

    /** Whether no row has accepted it, and the broker's own checks stand for it. */
    public boolean isExternal() {
        return isExternal;
    }

    /** Those that it has, or had at its end. Empty if it was refused or revoked. */
    public Optional<Set<String>> roles() {
        return Optional.ofNullable(grant).map(last -> last.row.roles());
    }

    /** Those that it has, or that its user had at its end. */
    public Rights rights() {
        Grant last = grant;
        if (last == null) {
            return rights;
        }
        Granted known = granted;
        if (known == null || !known.by.equals(last)) {
            known = new Granted(last, last.row.rights(user, clientId));
            granted = known;
        }
        return known.rights;
    }

    /** The same as {@link #rights}, computed afresh, so that a broker which only passes them on keeps none in memory. */
    public Rights computeRights() {
        Grant last = grant;
        return last == null ? rights : last.row.rights(user, clientId);
    }

    /** Its {@link #rights} in a form that it shares with others. Empty if it was refused or revoked. */
    public Optional<RightsTemplate.Filled> rightsTemplate() {
        return Optional.ofNullable(grant)
                .map(last -> RightsTemplate.of(
                        new TopicPattern.Names(user, clientId, last.row.tenant()),
                        last.row.policies().values()));
    }

    @Nullable
    String tenant() {
        Grant last = grant;
        return last == null ? rights.tenant() : last.row.tenant();
    }

    /** Those that it would have with this client ID. */
    public Rights rightsAs(@Nullable String client) {
        Grant last = grant;
        return last == null ? Rights.NONE : last.row.rights(user, client);
    }

    public Claimant claimant() {
        Grant last = grant;
        return new Claimant(user, last != null && clientId != null && last.row.isEntitledTo(clientId));
    }

    /** That of the hash which accepted it, for {@link Broker#rightsLeftTo}. Empty if none has. */
    public String hashFingerprint() {
        return fingerprintIn(grant);
    }

    static String fingerprintIn(@Nullable Grant grant) {
        return Optional.ofNullable(grant)
                .map(Grant::hash)
                .map(Login::fingerprint)
                .orElse("");
    }

    /** Stands for a hash, and does not give it away. */
    static String fingerprint(PasswordHash hash) {
        return PasswordHash.fingerprint(hash.text().getBytes(StandardCharsets.UTF_8));
    }
}
