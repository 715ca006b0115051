package io.twinlog.server.security;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.protocol.Failure;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * The grant {@code manage:TABLES/TENANT} or {@code inspect:TABLES/TENANT}. It opens no table. Its holder asks a node to perform an
 * operation, and that node then acts in the holder's name, within the mandate.
 *
 * @param tables what the tables' names start with
 * @param tenant null for all
 */
public record Mandate(
        boolean mayChange, String tables, @Nullable String tenant) {
    /** The administrative action by which any caller learns whether it has one. */
    public static final String QUESTION = "mandate";

    /** An operation's name follows this in its action. The argument may have a password. */
    public static final String ACTION_PREFIX = "mandate:";

    private static final Pattern FORM =
            Pattern.compile("(manage|inspect):([A-Za-z0-9][\\w.-]{0,127})/(\\*|(?:[^*%]|%\\p{XDigit}{2})++)");

    /** Empty if the grant is of another kind. */
    static Optional<Mandate> parse(String grant) {
        if (!grant.startsWith("manage:") && !grant.startsWith("inspect:")) {
            return Optional.empty();
        }
        Matcher parts = FORM.matcher(grant);
        if (!parts.matches()) {
            throw new IllegalArgumentException(Failure.quote(grant)
                    + " is not like manage:mqtt/TENANT, or manage:mqtt/* for all tenants."
                    + " In a tenant's name, write %2C for a comma, %2A for a star and %25 for a percent sign");
        }
        String tenant = parts.group(3);
        return Optional.of(new Mandate(
                parts.group(1).equals("manage"),
                parts.group(2),
                tenant.equals("*") ? null : URLDecoder.decode(tenant.replace("+", "%2B"), UTF_8)));
    }

    @Override
    public String toString() {
        return (mayChange ? "manage:" : "inspect:") + tables + "/"
                + (tenant == null
                        ? "*"
                        : URLEncoder.encode(tenant, UTF_8).replace("+", "%20").replace("*", "%2A"));
    }
}
