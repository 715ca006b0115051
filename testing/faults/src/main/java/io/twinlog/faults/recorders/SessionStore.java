package io.twinlog.faults.recorders;

import io.twinlog.checker.features.SessionChecker.Visit;
import io.twinlog.checker.features.Span;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;

/** The sessions that one broker has stored, and what each device found there. */
final class SessionStore {
    /** What a device asks of its session. */
    record Wish(boolean cleanStart, boolean keepSession) {}

    private final Map<String, Span> sessions = new HashMap<>();
    private final List<Visit> visits = new ArrayList<>();

    /** Acts on the agent's answer. The result must be told whether the device is let in, and in what time. */
    BiConsumer<Boolean, Span> visit(String client, Wish wish, boolean stale) {
        Span found = stale ? sessions.remove(client) : sessions.get(client);
        return (accepted, span) -> {
            visits.add(new Visit(client, wish.cleanStart(), span, accepted, found, stale));
            if (accepted && (wish.cleanStart() || !wish.keepSession())) {
                sessions.remove(client);
            }
            if (accepted && wish.keepSession()) {
                sessions.putIfAbsent(client, span);
            }
        };
    }

    List<Visit> visits() {
        return List.copyOf(visits);
    }
}
