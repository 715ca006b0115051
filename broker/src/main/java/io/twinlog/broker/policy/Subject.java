package io.twinlog.broker.policy;

import java.util.Optional;

/**
 * Whom a {@link Policy} is for.
 *
 * @param key as in the table: {@code all}, {@code user:NAME}, {@code role:NAME} or {@code tenant:NAME}
 */
public record Subject(String key) {
    public static final Subject ALL = new Subject("all");

    private static final String USER = "user:";

    public static Subject user(String name) {
        return new Subject(USER + name);
    }

    /** The user's name, if it is a user. */
    public Optional<String> asUser() {
        return key.startsWith(USER) ? Optional.of(key.substring(USER.length())) : Optional.empty();
    }

    public static Subject role(String name) {
        return new Subject("role:" + name);
    }

    public static Subject tenant(String name) {
        return new Subject("tenant:" + name);
    }
}
