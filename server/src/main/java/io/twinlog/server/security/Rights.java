package io.twinlog.server.security;

import io.twinlog.ports.Caps;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Drafts;
import io.twinlog.protocol.Failure;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/**
 * What a credential may do, written as grants such as {@code read:users,write:conn*,admin:*}, and the caps {@code rate:N} and {@code table-mib:N}. A node holds those of every credential, so
 * they are kept as that text, which takes a fifth of the room of an object for each grant. One grant may be a {@link Mandate}.
 */
public final class Rights {
    public static final int MAX_GRANTS = 256;

    private static final Pattern GRANT = Pattern.compile("(read|write|admin):(\\*|[A-Za-z0-9][\\w.-]{0,127}\\*?)");
    private static final String RATE = "rate";
    private static final String TABLE_MIB = "table-mib";
    private static final Pattern CAP = Pattern.compile("(" + RATE + "|" + TABLE_MIB + "):(.*)");
    private static final String EVERYTHING = "admin:*";
    private static final String BACKUP = "backup:*";
    static final Rights ALL = new Rights(EVERYTHING, Map.of(), null);

    private final String text;

    private final Map<String, Integer> caps;

    private final @Nullable Mandate mandate;

    private Rights(String text, Map<String, Integer> caps, @Nullable Mandate mandate) {
        this.mandate = mandate;
        this.caps = caps;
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
        List<String> grants = new ArrayList<>();
        Map<String, Integer> caps = new HashMap<>();
        List<Mandate> mandates = new ArrayList<>(0);
        for (String part : text.split(",", -1)) {
            Matcher cap = CAP.matcher(part.strip());
            if (!cap.matches()) {
                Mandate.parse(part.strip()).ifPresentOrElse(mandates::add, () -> grants.add(checkedGrant(part)));
            } else if (!cap.group(2).matches("[1-9][0-9]{0,8}")
                    || caps.put(cap.group(1), Integer.valueOf(cap.group(2))) != null) {
                throw new IllegalArgumentException(
                        Failure.quote(part) + ": a cap is given once, with a whole number from 1 to 999999999");
            }
        }
        if (mandates.size() > 1) {
            throw new IllegalArgumentException("a credential can have one grant of manage or inspect");
        }
        if (grants.isEmpty() && mandates.isEmpty()) {
            throw new IllegalArgumentException(
                    "caps replace no grants; give those too, as in write:conn*," + text.strip());
        }
        if (grants.size() > MAX_GRANTS) {
            throw new IllegalArgumentException(grants.size() + " grants; the limit is " + MAX_GRANTS);
        }
        return new Rights(String.join(",", grants), Map.copyOf(caps), mandates.isEmpty() ? null : mandates.getFirst());
    }

    Optional<Mandate> mandate() {
        return Optional.ofNullable(mandate);
    }

    /** A node of a release without this level cannot read them, and gives such a credential no rights at all. */
    public int featureLevel() {
        return mandate == null ? FeatureLevel.LOWEST_LIVE : FeatureLevel.RELEASE_0_8;
    }

    /** What a node may do in the name of a credential with this mandate. */
    static Rights actingFor(Mandate mandate) {
        return new Rights("write:" + mandate.tables() + "_*", Map.of(), null);
    }

    /** Whether it can make a request that takes an idempotency key. */
    boolean changesAnything() {
        return writesAnyTable() || (mandate != null && mandate.mayChange());
    }

    /** Whether it has the right to copy all disk tables as a backup. That gives it no other. */
    boolean takesBackups() {
        return text.contains(BACKUP);
    }

    Caps newCaps() {
        return new Caps(caps.getOrDefault(RATE, 0), (long) caps.getOrDefault(TABLE_MIB, 0) << 20);
    }

    private static String checkedGrant(String text) {
        if (!GRANT.matcher(text.strip()).matches() && !text.strip().equals(BACKUP)) {
            throw new IllegalArgumentException(Failure.quote(text)
                    + " is not read, write or admin, a colon, and a table's name or a prefix with a star; nor is it "
                    + BACKUP + " or like manage:mqtt/TENANT");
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
        } else if (Drafts.isDraft(table)) {
            return allows(Level.ADMIN, Drafts.finalName(table));
        }
        for (int start = 0, end; start < text.length(); start = end + 1) {
            int comma = text.indexOf(',', start);
            end = comma < 0 ? text.length() : comma;
            if (!text.startsWith(BACKUP, start)
                    && levelAt(start).compareTo(level) >= 0
                    && covers(text.indexOf(':', start) + 1, end, table)) {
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
        return other instanceof Rights rights
                && text.equals(rights.text)
                && caps.equals(rights.caps)
                && Objects.equals(mandate, rights.mandate);
    }

    @Override
    public int hashCode() {
        return text.hashCode();
    }

    @Override
    public String toString() {
        Stream<String> capped = caps.entrySet().stream()
                .map(cap -> cap.getKey() + ":" + cap.getValue())
                .sorted();
        return Stream.concat(Stream.of(text, Objects.toString(mandate, "")), capped)
                .filter(part -> !part.isEmpty())
                .collect(Collectors.joining(","));
    }
}
