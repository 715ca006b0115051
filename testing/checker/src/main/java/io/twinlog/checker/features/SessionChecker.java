package io.twinlog.checker.features;

import io.twinlog.checker.features.SessionChecker.Visit;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** No broker resumes a session that a clean start has ended, or is told to discard one that none has. */
public final class SessionChecker {
    /**
     * A device's attempt to connect.
     *
     * @param session the attempt that began the session which its broker had stored, if any
     * @param stale whether the broker was told to discard that
     */
    public record Visit(
            String client,
            boolean cleanStart,
            Span span,
            boolean accepted,
            @Nullable Span session,
            boolean stale) {}

    private SessionChecker() {}

    public static List<String> check(List<Visit> visits) {
        Map<String, List<Visit>> cleanStarts =
                visits.stream().filter(Visit::cleanStart).collect(Collectors.groupingBy(Visit::client));
        List<String> problems = new ArrayList<>();
        for (Visit visit : visits) {
            Span session = visit.session();
            Stream<Visit> starts = cleanStarts.getOrDefault(visit.client(), List.of()).stream();
            if (session == null || visit.cleanStart()) {
                continue;
            }
            if (visit.stale()) {
                if (starts.allMatch(
                        start -> start.span().precedes(session) || visit.span().precedes(start.span()))) {
                    problems.add("a session was discarded without cause: " + visit);
                }
            } else if (visit.accepted()) {
                starts.filter(start -> start.accepted()
                                && session.precedes(start.span())
                                && start.span().precedes(visit.span()))
                        .findFirst()
                        .ifPresent(start ->
                                problems.add("a session outlived a clean start: " + visit + " after " + start));
            }
        }
        return problems;
    }
}
