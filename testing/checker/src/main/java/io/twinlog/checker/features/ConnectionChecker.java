package io.twinlog.checker.features;

import static java.util.stream.Collectors.groupingBy;

import io.twinlog.checker.features.Connection.Login;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Map;

/** No wrong user gets in, no device is refused or dropped without cause, and none stays that should have gone. */
public final class ConnectionChecker {
    public record Kick(String client, Span span, boolean acknowledged) {}

    private final Map<String, List<Connection>> connections;
    private final Map<String, List<Kick>> kicks;
    private final Map<Login, Validity> logins;

    public ConnectionChecker(Collection<Connection> connections, Collection<Kick> kicks, Map<Login, Validity> logins) {
        this.connections = connections.stream().collect(groupingBy(Connection::client));
        this.kicks = kicks.stream().collect(groupingBy(Kick::client));
        this.logins = Map.copyOf(logins);
    }

    /** What must hold at all times. */
    public List<String> check() {
        List<String> problems = new ArrayList<>();
        connections.values().stream().flatMap(List::stream).forEach(connection -> {
            if (connection.wasAdmitted() && !mayBeAdmitted(connection)) {
                problems.add("a wrong user got in: " + connection + "; " + validity(connection));
            } else if (!hasCause(connection)) {
                problems.add("a device was refused or dropped without cause: " + connection);
            }
        });
        return problems;
    }

    private Validity validity(Connection connection) {
        return logins.getOrDefault(connection.login(), Validity.NONE);
    }

    private List<Kick> kicksOf(Connection connection) {
        return kicks.getOrDefault(connection.client(), List.of());
    }

    private List<Connection> withId(String client) {
        return connections.getOrDefault(client, List.of());
    }

    private boolean mayBeAdmitted(Connection connection) {
        return connection.isEntitled() && validity(connection).mayHoldDuring(connection.admission());
    }

    private boolean hasCause(Connection connection) {
        Span life = connection.life();
        return switch (connection.why()) {
            case "", Connection.LEFT -> true;
            case Connection.UNAVAILABLE -> !connection.wasAdmitted();
            case "bad_id" -> !connection.isEntitled();
            case "bad_user", "user" -> !validity(connection).holdsThroughout(life);
            case "kicked" -> kicksOf(connection).stream().anyMatch(kick -> overlap(kick.span(), life));
            case "displaced", "id_in_use" ->
                withId(connection.client()).stream()
                        .anyMatch(rival ->
                                overlap(rival.admission(), life) && !rival.equals(connection) && mayBeAdmitted(rival));
            default -> false;
        };
    }

    private static boolean overlap(Span one, Span other) {
        return !one.precedes(other) && !other.precedes(one);
    }

    /**
     * What must hold once failures have settled.
     *
     * @param listed the connection of each client ID, as the cluster listed them within that span
     */
    public List<String> checkSettled(Span span, Map<String, String> listed) {
        List<String> problems = new ArrayList<>();
        connections.forEach((client, all) -> {
            List<Connection> live = all.stream()
                    .filter(any -> any.admission().precedes(span) && any.end() > span.end())
                    .toList();
            if (live.size() > 1) {
                problems.add("an ID stays live twice: " + live);
                return;
            }
            for (Connection only : live) {
                if (validity(only).withdrawn().precedes(span)) {
                    problems.add("a connection outlives its password: " + only + "; " + validity(only));
                } else if (wasKicked(only, span)) {
                    problems.add("a connection outlives its kick: " + only + "; " + kicksOf(only));
                } else if (!only.id().equals(listed.get(client))) {
                    problems.add("a connection is not listed: " + only);
                }
            }
        });
        listed.forEach((client, id) -> {
            if (withId(client).stream().noneMatch(any -> overlap(any.life(), span))) {
                problems.add("an ID stays taken with no connection: " + client + " by " + id);
            }
        });
        return problems;
    }

    private boolean wasKicked(Connection connection, Span before) {
        return kicksOf(connection).stream()
                .filter(Kick::acknowledged)
                .anyMatch(kick -> connection.admission().precedes(kick.span())
                        && kick.span().precedes(before));
    }
}
