package io.twinlog.broker;

import io.twinlog.registry.Claimant;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/**
 * Each user's last clean start of one client ID. It ends only that user's sessions, unless the user is entitled to the ID. Others can
 * get in while the table does not know whose a session is, as after a restore.
 *
 * @param each the oldest first, as the stamp of a session that began just then
 */
record CleanStarts(List<SessionStamp> each) {
    static final CleanStarts NONE = new CleanStarts(List.of());

    private static final String EVERYBODY = "*";

    /** Past this, the oldest counts for every user. */
    private static final int MOST_USERS = 64;

    static CleanStarts parse(@Nullable String text) {
        return new CleanStarts(Rows.items(text).stream()
                .flatMap(item -> SessionStamp.parse(item).stream())
                .toList());
    }

    static CleanStarts forEverybody(Moment at) {
        return new CleanStarts(List.of(new SessionStamp(at, EVERYBODY)));
    }

    boolean isEmpty() {
        return each.isEmpty();
    }

    SessionStamp last() {
        return each.get(each.size() - 1);
    }

    boolean end(SessionStamp session, long presentCluster) {
        return each.stream()
                .filter(start ->
                        start.owner().equals(EVERYBODY) || start.owner().equals(session.owner()))
                .anyMatch(start -> session.began().isBefore(start.began(), presentCluster));
    }

    /** Whether the last one has spared sessions that one by this user would end. */
    boolean fallShortOf(Claimant asker) {
        return !isEmpty() && !last().owner().equals(EVERYBODY) && (asker.isEntitled() || !last().isOf(asker.user()));
    }

    /** @param isHeir whether it ends the sessions that have no owner too */
    CleanStarts and(Moment at, Claimant asker, boolean isHeir) {
        if (asker.isEntitled()) {
            return forEverybody(at);
        }
        CleanStarts before = isHeir ? and(new SessionStamp(at, SessionStamp.NOBODY)) : this;
        return before.and(SessionStamp.of(at, asker.user()));
    }

    private CleanStarts and(SessionStamp start) {
        List<SessionStamp> next = new ArrayList<>(each);
        next.removeIf(earlier -> earlier.owner().equals(start.owner()));
        next.add(start);
        if (next.size() > MOST_USERS + 1) {
            next.remove(0);
            next.set(0, new SessionStamp(next.get(0).began(), EVERYBODY));
        }
        return new CleanStarts(next);
    }

    @Nullable
    String text() {
        return isEmpty() ? null : each.stream().map(SessionStamp::toString).collect(Collectors.joining(","));
    }
}
