package io.twinlog.cli.users;

import io.twinlog.protocol.Failure;
import java.io.BufferedReader;
import java.util.ArrayList;
import java.util.Collection;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Supplier;

/** A file's text, and the users and problems that a format's reader has found in it. No problem quotes a password. */
public final class UserFile {
    private static final int LISTED_PROBLEMS = 100;

    private final BufferedReader text;
    private final Runnable onEntry;
    private final Map<String, ImportedUser> users = new LinkedHashMap<>();
    private final List<String> ambiguous = new ArrayList<>();
    private final List<String> problems = new ArrayList<>();
    private long problemCount;

    /** @param onEntry runs after each entry, so that the text's source can limit the size of one */
    public UserFile(BufferedReader text, Runnable onEntry) {
        this.text = text;
        this.onEntry = onEntry;
    }

    /** A name whose entries differ is left out, since brokers disagree on which counts. */
    public Collection<ImportedUser> users() {
        ambiguous.forEach(users::remove);
        return users.values();
    }

    /** The first of them, each with its place. */
    public List<String> problems() {
        return problems;
    }

    public long problemCount() {
        return problemCount;
    }

    BufferedReader text() {
        return text;
    }

    /** A {@link Failure} of the entry becomes a problem. */
    void add(String place, Supplier<ImportedUser> entry) {
        skip();
        try {
            ImportedUser user = entry.get();
            ImportedUser earlier = users.putIfAbsent(user.name(), user);
            if (earlier != null && !earlier.equals(user)) {
                ambiguous.add(user.name());
                refuse(place, Failure.quote(user.name()) + " has an earlier entry");
            }
        } catch (Failure failure) {
            refuse(place, String.valueOf(failure.getMessage()));
        }
    }

    void skip() {
        onEntry.run();
    }

    private void refuse(String place, String why) {
        if (problemCount++ < LISTED_PROBLEMS) {
            problems.add(place + ": " + why);
        }
    }
}
