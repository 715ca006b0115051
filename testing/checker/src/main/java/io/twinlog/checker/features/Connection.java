package io.twinlog.checker.features;

/**
 * A device's attempt to connect, and all that became of it.
 *
 * @param id what the agent calls it; empty unless it was admitted
 * @param why the agent's word for its refusal or its end, {@link #LEFT}, or empty while it lasts
 */
public record Connection(String broker, String client, Login login, Span admission, String id, long end, String why) {
    public static final String LEFT = "left";
    public static final String UNAVAILABLE = "unavailable";

    /** A user may have the client IDs that begin with its name and a hyphen. */
    public record Login(String user, String password) {}

    public static Connection asked(String broker, String client, Login login, long time) {
        return new Connection(broker, client, login, Span.since(time), "", Span.NEVER, "");
    }

    public Connection admitted(String as, long time) {
        return new Connection(broker, client, login, new Span(admission.start(), time), as, end, why);
    }

    public Connection ended(String reason, long time) {
        Span answered = new Span(admission.start(), Math.min(admission.end(), time));
        return new Connection(broker, client, login, answered, id, time, reason);
    }

    public boolean wasAdmitted() {
        return !id.isEmpty();
    }

    boolean isEntitled() {
        return client.startsWith(login.user() + "-");
    }

    Span life() {
        return new Span(admission.start(), end);
    }

    @Override
    public String toString() {
        return "%s on %s with %s, asked %s, as '%s'%s"
                .formatted(
                        client,
                        broker,
                        login,
                        admission,
                        id,
                        why.isEmpty() ? "" : ", " + why + " at " + Span.seconds(end));
    }
}
