package io.twinlog.broker;

import io.twinlog.broker.passwords.PasswordHash;
import io.twinlog.client.Row;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Version;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * What one change of a user's row has taken away.
 *
 * @param endsAll whether the user was disabled or deleted, or lost a role
 * @param hashes the {@linkplain Login#fingerprint fingerprints} of those that it lost
 * @param clientIds the patterns that are left, if it lost any client ID. Otherwise it is empty
 */
public record UserLoss(
        String user,
        Version version,
        boolean endsAll,
        boolean changesTenant,
        Set<String> hashes,
        List<String> clientIds) {
    static UserLoss ofAll(String user, Version version) {
        return new UserLoss(user, version, true, false, Set.of(), List.of());
    }

    /** Empty if the change ends no connection. */
    public static Optional<UserLoss> in(WatchEvent.Change change) {
        Row before = change.oldRow();
        Row after = change.newRow();
        if (before == null || !isEnabled(before)) {
            return Optional.empty();
        }
        String user = before.getString("name");
        if (after == null || !isEnabled(after) || !items(after, "roles").containsAll(items(before, "roles"))) {
            return Optional.of(ofAll(user, change.version()));
        }
        boolean changesTenant = !tenantIn(after).equals(tenantIn(before));
        Set<String> kept = hashesIn(after);
        Set<String> lost =
                hashesIn(before).stream().filter(hash -> !kept.contains(hash)).collect(Collectors.toSet());
        List<String> former = items(before, Users.CLIENT_IDS);
        List<String> patterns = items(after, Users.CLIENT_IDS);
        List<String> left = former.isEmpty() || !patterns.containsAll(former) ? patterns : List.of();
        return !changesTenant && lost.isEmpty() && left.isEmpty()
                ? Optional.empty()
                : Optional.of(new UserLoss(user, change.version(), false, changesTenant, lost, left));
    }

    /** @param hashFingerprint that of the hash which accepted the connection */
    boolean ends(@Nullable String clientId, String hashFingerprint) {
        return endsAll || hashes.contains(hashFingerprint) || (clientId != null && (changesTenant || takes(clientId)));
    }

    private boolean takes(String clientId) {
        return !clientIds.isEmpty()
                && clientIds.stream().map(ClientIdPattern::parse).noneMatch(left -> left.matches(clientId));
    }

    private static boolean isEnabled(Row user) {
        return Rows.has(user, "enabled") && user.getBoolean("enabled");
    }

    private static List<String> items(Row user, String column) {
        return Rows.items(Rows.text(user, column));
    }

    private static String tenantIn(Row user) {
        return Objects.requireNonNullElse(Users.tenantIn(user), "");
    }

    private static Set<String> hashesIn(Row user) {
        return items(user, "keyHash").stream()
                .flatMap(text -> PasswordHash.parse(text).stream())
                .map(Login::fingerprint)
                .collect(Collectors.toSet());
    }
}
