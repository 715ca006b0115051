package io.twinlog.broker;

import org.jspecify.annotations.Nullable;

/**
 * Who gets a session whose owner is unknown.
 *
 * @param user set only for {@link Kind#USER}
 */
public record Heir(Kind kind, @Nullable String user) {
    /** The user whose name is the client ID. */
    public static final Heir SAME_NAME = new Heir(Kind.SAME_NAME, null);

    /** Whoever connects first, as on a broker without Twinlog. */
    public static final Heir FIRST_USER = new Heir(Kind.FIRST_USER, null);

    public static final Heir NOBODY = new Heir(Kind.NOBODY, null);

    public enum Kind {
        USER,
        SAME_NAME,
        FIRST_USER,
        NOBODY
    }

    public static Heir user(String name) {
        return new Heir(Kind.USER, name);
    }

    public boolean isFor(String clientId, String asker) {
        return switch (kind) {
            case USER -> asker.equals(user);
            case SAME_NAME -> asker.equals(clientId);
            case FIRST_USER -> true;
            case NOBODY -> false;
        };
    }
}
