package io.twinlog.artemis;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.registry.Claimant;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** One connection's user and password, from {@link Logins#open} to {@link Logins#end}. Only their thread changes it. */
final class Login {
    enum Verdict {
        ACCEPTED,
        BAD_USER,
        BAD_ID
    }

    final String user;
    /** It is kept for a row that gets another hash of the same password. */
    final byte[] password;

    final @Nullable String clientId;
    /** See {@link Logins#openDormant}. */
    final boolean beganDormant;

    /** Completes once Twinlog has answered, which is before the password is checked. */
    final CompletableFuture<User> firstRead = new CompletableFuture<>();
    /** Fails if Twinlog does not answer, or the password cannot be checked now. */
    final CompletableFuture<Verdict> verdict = new CompletableFuture<>();

    /** Null once the login has ended. */
    @Nullable
    Runnable onRevoked;
    /** The hash in the user's row that the password matches. Null while that is being found. */
    @Nullable
    PasswordHash match;
    /** The last row that accepted it. Null before its verdict, and once it is revoked. */
    volatile @Nullable User acceptedBy;

    Login(String user, byte[] password, @Nullable String clientId, boolean beganDormant, Runnable onRevoked) {
        this.user = user;
        this.password = password;
        this.clientId = clientId;
        this.beganDormant = beganDormant;
        this.onRevoked = onRevoked;
    }

    boolean isDormant() {
        return beganDormant && acceptedBy == null;
    }

    /** Those that it has, or had at its end. Empty if it was refused or revoked. */
    Optional<Set<String>> roles() {
        return Optional.ofNullable(acceptedBy).map(User::roles);
    }

    Claimant claimant() {
        User row = acceptedBy;
        return new Claimant(user, row != null && clientId != null && row.isEntitledTo(clientId));
    }
}
