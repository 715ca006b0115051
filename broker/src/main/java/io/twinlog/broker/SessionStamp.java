package io.twinlog.broker;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.broker.passwords.PasswordHash;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/**
 * What a broker keeps beside a stored session: when it began, and whose it is. No restore of the cluster takes it back.
 *
 * @param owner stands for the user's name, in characters that a topic may have
 */
record SessionStamp(Moment began, String owner) {
    /** In place of an owner that is unknown. */
    static final String NOBODY = "?";

    private static final int OWNER_CHARS = 32;

    static SessionStamp of(Moment began, String user) {
        return new SessionStamp(began, ownerFor(user));
    }

    static String ownerFor(String user) {
        return PasswordHash.fingerprint(user.getBytes(UTF_8)).substring(0, OWNER_CHARS);
    }

    static Optional<SessionStamp> parse(@Nullable String text) {
        String[] parts = String.valueOf(text).split(":", -1);
        return parts.length == 2
                ? Moment.parse(parts[0]).map(began -> new SessionStamp(began, parts[1]))
                : Optional.empty();
    }

    boolean isOwnerless() {
        return owner.equals(NOBODY);
    }

    boolean isOf(String user) {
        return equals(of(began, user));
    }

    @Override
    public String toString() {
        return began + ":" + owner;
    }
}
