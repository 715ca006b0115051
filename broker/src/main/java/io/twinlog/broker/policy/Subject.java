package io.twinlog.broker.policy;

import io.twinlog.protocol.Failure;
import java.util.Optional;
import java.util.regex.Pattern;

/**
 * Whom a {@link Policy} is for.
 *
 * @param key as in the table: {@code all}, {@code user:NAME}, {@code role:NAME} or {@code tenant:NAME}
 */
public record Subject(String key) {
    public static final Subject ALL = new Subject("all");

    private static final String USER = "user:";

    private static final String TENANT = "tenant:";
    private static final Pattern FORM = Pattern.compile("all|(user|tenant):.+|role:[^,]+", Pattern.DOTALL);

    /** @throws IllegalArgumentException unless it has the form of a key */
    public static Subject parse(String key) {
        if (!FORM.matcher(key).matches()) {
            throw new IllegalArgumentException(
                    "the subject " + Failure.quote(key) + " is not all, user:NAME, role:NAME or tenant:NAME");
        }
        return new Subject(key);
    }

    public static Subject user(String name) {
        return new Subject(USER + name);
    }

    /** The user's name, if it is a user. */
    public Optional<String> asUser() {
        return nameAfter(USER);
    }

    public Optional<String> asTenant() {
        return nameAfter(TENANT);
    }

    private Optional<String> nameAfter(String kind) {
        return key.startsWith(kind) ? Optional.of(key.substring(kind.length())) : Optional.empty();
    }

    public static Subject role(String name) {
        return new Subject("role:" + name);
    }

    public static Subject tenant(String name) {
        return new Subject(TENANT + name);
    }
}
