package io.twinlog.server.security;

import io.twinlog.protocol.Failure;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * What a credential may do, written as grants such as {@code read:users,write:conn*,admin:*}. A node holds those of every credential, so
 * they are kept as that text, which takes a fifth of the room of an object for each grant.
 */
public final class Rights {
    public static final int MAX_GRANTS = 256;

    private static final Pattern GRANT = Pattern.compile("(read|write|admin):(\\*|[A-Za-z0-9][\\w.-]{0,127}\\*?)");
    private static final String EVERYTHING = "admin:*";
    static final Rights ALL = new Rights(EVERYTHING);

    private final String text;

    private Rights(String text) {
        this.text = text;
    }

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

    public static Rights parse(String text) {
        List<String> grants =
                Arrays.stream(text.split(",", -1)).map(Rights::checkedGrant).toList();
        if (grants.size() > MAX_GRANTS) {
            throw new IllegalArgumentException(grants.size() + " grants; the limit is " + MAX_GRANTS);
        }
        return new Rights(String.join(",", grants));
    }

    private static String checkedGrant(String text) {
        if (!GRANT.matcher(text.strip()).matches()) {
            throw new IllegalArgumentException(Failure.quote(text)
                    + " is not read, write or admin, a colon, and a table's name or a prefix with a star");
        }
        return text.strip();
    }

    /** Whether it may run the cluster: its seats, its backups and its credentials. A colon comes only after a level. */
    boolean runsCluster() {
        return text.contains(EVERYTHING);
    }

    boolean writesAnyTable() {
        return text.contains("write:") || text.contains("admin:");
    }

    boolean allows(Level level, String table) {
        if (table.startsWith("_")) {
            return runsCluster();
        }
        for (int start = 0, end; start < text.length(); start = end + 1) {
            int comma = text.indexOf(',', start);
            end = comma < 0 ? text.length() : comma;
            if (levelAt(start).compareTo(level) >= 0 && covers(text.indexOf(':', start) + 1, end, table)) {
                return true;
            }
        }
        return false;
    }

    private Level levelAt(int start) {
        return text.startsWith("read", start)
                ? Level.READ
                : text.startsWith("write", start) ? Level.WRITE : Level.ADMIN;
    }

    /** The text between the offsets is a table's name, or a prefix and a star. */
    private boolean covers(int start, int end, String table) {
        boolean isPrefix = text.charAt(end - 1) == '*';
        int length = end - start - (isPrefix ? 1 : 0);
        return (isPrefix || length == table.length()) && text.regionMatches(start, table, 0, length);
    }

    @Override
    public boolean equals(@Nullable Object other) {
        return other instanceof Rights rights && text.equals(rights.text);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    @Override
    public String toString() {
        return text;
    }
}
