package io.twinlog.server.security;

import io.twinlog.protocol.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/** What a credential may do, written as grants such as {@code read:users,write:conn*,admin:*}. */
public record Rights(List<Grant> grants) {
    public static final int MAX_GRANTS = 256;

    private static final Pattern GRANT = Pattern.compile("(read|write|admin):(\\*|[A-Za-z0-9][\\w.-]{0,127}\\*?)");
    private static final Grant EVERYTHING = new Grant(Level.ADMIN, "*");

    static final Rights ALL = new Rights(List.of(EVERYTHING));

    /** Each level includes those before it. A write returns the old row, so there is no writing without reading. */
    public enum Level {
        READ,
        WRITE,
        /** Create, change, drop and index the table. */
        ADMIN;

        String label() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    /** @param tables a table's name, or a prefix and a star */
    public record Grant(Level level, String tables) {
        boolean covers(String table) {
            return tables.endsWith("*")
                    ? table.startsWith(tables.substring(0, tables.length() - 1))
                    : table.equals(tables);
        }

        @Override
        public String toString() {
            return level.label() + ":" + tables;
        }
    }

    public static Rights parse(String text) {
        List<Grant> grants =
                Arrays.stream(text.split(",", -1)).map(Rights::parseGrant).toList();
        if (grants.size() > MAX_GRANTS) {
            throw new IllegalArgumentException(grants.size() + " grants; the limit is " + MAX_GRANTS);
        }
        return new Rights(grants);
    }

    private static Grant parseGrant(String text) {
        Matcher grant = GRANT.matcher(text.strip());
        if (!grant.matches()) {
            throw new IllegalArgumentException(Failure.quote(text)
                    + " is not read, write or admin, a colon, and a table's name or a prefix with a star");
        }
        return new Grant(Level.valueOf(grant.group(1).toUpperCase(Locale.ROOT)), grant.group(2));
    }

    /** Whether it may run the cluster: its seats, its backups and its credentials. */
    boolean runsCluster() {
        return grants.contains(EVERYTHING);
    }

    boolean writesAnyTable() {
        return grants.stream().anyMatch(grant -> grant.level() != Level.READ);
    }

    boolean allows(Level level, String table) {
        if (table.startsWith("_")) {
            return runsCluster();
        }
        for (Grant grant : grants) {
            if (grant.level().compareTo(level) >= 0 && grant.covers(table)) {
                return true;
            }
        }
        return false;
    }

    @Override
    public String toString() {
        return grants.stream().map(Grant::toString).collect(Collectors.joining(","));
    }
}
