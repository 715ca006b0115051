package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.broker.BrokerVersions;
import io.twinlog.broker.Cause;
import io.twinlog.broker.Request;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import java.time.Duration;
import java.util.Base64;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/** Reads an adapter's requests. */
final class Messages {
    /** As in MQTT. */
    private static final int MOST_PASSWORD_BYTES = 65_535;

    private static final int MOST_ADDRESS_CHARS = 256;
    private static final Duration LONGEST_WAIT = Duration.ofDays(1);
    private static final List<String> OF_ADMIT = List.of(
            "id",
            "op",
            "client",
            "user",
            "password",
            "passwordBase64",
            "address",
            "takeOver",
            "cleanStart",
            "keepSession");

    private static final List<Cause> ADAPTERS_CAUSES = List.of(
            Cause.LEFT, Cause.KEEP_ALIVE, Cause.FORBIDDEN_TOPIC, Cause.DISPLACED, Cause.ID_IN_USE, Cause.BY_BROKER);

    sealed interface Call {}

    record Admit(Request request) implements Call {}

    record Check(Request request) implements Call {}

    record Take(String admission, Duration waited) implements Call {}

    record Withdraw(String admission, Cause why) implements Call {}

    /** @param stamp null for no session, and empty for one that has none */
    record Judge(String connection, @Nullable String stamp, boolean isBare, List<String> otherBrokers)
            implements Call {}

    record Open(String client, String user) implements Call {}

    record RecordSession(String connection, List<String> otherBrokers) implements Call {}

    record Release(String connection, @Nullable String receipts, Cause why) implements Call {}

    record Discarded(String connection, List<String> otherBrokers) implements Call {}

    record Resume(String ticket, boolean sharesTopics) implements Call {}

    record Will(String client, String user, String login) implements Call {}

    record Hello(int version) implements Call {}

    /** It concerns stored sessions, and no connection. */
    sealed interface OnSessions extends Call {}

    record Stored(
            List<String> clients,
            Map<String, String> stamps,
            boolean isComplete,
            boolean wantsMoves,
            boolean finds,
            List<String> otherBrokers)
            implements OnSessions {}

    record Stamp(List<String> clients, List<String> otherBrokers) implements OnSessions {}

    record AskFate(String client, String stamp, List<String> otherBrokers) implements OnSessions {}

    /** @param isFound whether it answers the event {@code find}, and not {@code audit} */
    record Audited(String client, boolean isStored, String stamp, boolean isFound) implements OnSessions {}

    private Messages() {}

    static JsonNode idOf(Input line) {
        Input id = line.field("id");
        if (!id.node().isTextual() && !id.node().isIntegralNumber()) {
            throw id.bad("expected an integer or a string");
        }
        return id.node();
    }

    static Call callOf(Input line) {
        Input op = line.field("op");
        return switch (op.text()) {
            case "admit" -> new Admit(request(line.allowOnly(OF_ADMIT)));
            case "check" -> new Check(request(line.allowOnly(OF_ADMIT)));
            case "take" ->
                new Take(
                        line.allowOnly(List.of("id", "op", "admission", "waitedMs"))
                                .field("admission")
                                .text(),
                        waited(line.field("waitedMs")));
            case "withdraw" ->
                new Withdraw(
                        line.allowOnly(List.of("id", "op", "admission", "why"))
                                .field("admission")
                                .text(),
                        why(line, Cause.GAVE_UP));
            case "judge" ->
                new Judge(
                        line.allowOnly(List.of("id", "op", "connection", "stamp", "unstamped", "bare", "brokers"))
                                .field("connection")
                                .text(),
                        stampOfSession(line),
                        line.optional("bare", Input::bool, false),
                        brokers(line));
            case "open" ->
                new Open(
                        line.allowOnly(List.of("id", "op", "client", "user"))
                                .field("client")
                                .text(),
                        line.field("user").text());
            case "record" ->
                new RecordSession(
                        line.allowOnly(List.of("id", "op", "connection", "brokers"))
                                .field("connection")
                                .text(),
                        brokers(line));
            case "release" ->
                new Release(
                        line.allowOnly(List.of("id", "op", "connection", "receipts", "why"))
                                .field("connection")
                                .text(),
                        line.optional("receipts") == null
                                ? null
                                : line.field("receipts").text(),
                        why(line, Cause.CLOSED));
            case "resume" ->
                new Resume(
                        line.allowOnly(List.of("id", "op", "ticket", "sharedTopics"))
                                .field("ticket")
                                .text(),
                        line.optional("sharedTopics", Input::bool, false));
            case "discarded" ->
                new Discarded(
                        line.allowOnly(List.of("id", "op", "connection", "brokers"))
                                .field("connection")
                                .text(),
                        brokers(line));
            case "will" ->
                new Will(
                        line.allowOnly(List.of("id", "op", "client", "user", "login"))
                                .field("client")
                                .text(),
                        line.field("user").text(),
                        line.field("login").text());
            case "hello" -> {
                line.allowOnly(List.of("id", "op", "version"));
                yield new Hello(line.optional(
                        "version", given -> (int) given.integer(1, Integer.MAX_VALUE), BrokerVersions.UNNAMED));
            }
            case "stored" ->
                stored(line.allowOnly(
                        List.of("id", "op", "clients", "stamps", "complete", "auditAll", "moves", "finds", "brokers")));
            case "stamp" ->
                new Stamp(
                        line.allowOnly(List.of("id", "op", "clients", "brokers"))
                                .field("clients")
                                .list(Input::text),
                        brokers(line));
            case "fate" ->
                new AskFate(
                        line.allowOnly(List.of("id", "op", "client", "stamp", "brokers"))
                                .field("client")
                                .text(),
                        line.optional("stamp", Input::text, ""),
                        brokers(line));
            case "audited", "found" ->
                new Audited(
                        line.allowOnly(List.of("id", "op", "client", "stored", "stamp"))
                                .field("client")
                                .text(),
                        line.field("stored").bool(),
                        line.optional("stamp", Input::text, ""),
                        op.text().equals("found"));
            default ->
                throw op.bad(
                        "expected check, take, withdraw, open, judge, record, admit, release, resume, discarded, will, hello, stamp, stored, fate, audited or found, found "
                                + Failure.quote(op.text()));
        };
    }

    private static Cause why(Input line, Cause otherwise) {
        return line.optional("why", given -> given.choice(ADAPTERS_CAUSES), otherwise);
    }

    private static @Nullable String stampOfSession(Input line) {
        String stamp = line.optional("stamp", Input::text, "");
        return stamp.isEmpty() && !line.optional("unstamped", Input::bool, false) ? null : stamp;
    }

    private static Stored stored(Input line) {
        List<String> clients = line.optional("clients", ids -> ids.list(Input::text), List.of());
        List<String> stamps = line.optional("stamps", texts -> texts.list(Input::text), List.of());
        if (!stamps.isEmpty() && stamps.size() != clients.size()) {
            throw line.field("stamps").bad("expected one for each of the clients");
        }
        Map<String, String> byClient = new HashMap<>();
        for (int i = 0; i < stamps.size(); i++) {
            byClient.put(clients.get(i), stamps.get(i));
        }
        return new Stored(
                clients,
                byClient,
                line.field("complete").bool(),
                line.optional("moves", Input::bool, false),
                line.optional("finds", Input::bool, false),
                brokers(line));
    }

    private static List<String> brokers(Input line) {
        return line.optional("brokers", names -> names.list(Input::text), List.of());
    }

    private static Duration waited(Input millis) {
        if (!millis.node().isNumber() || millis.node().doubleValue() < 0) {
            throw millis.bad("expected a number of milliseconds");
        }
        return Duration.ofMillis(Math.min((long) millis.node().doubleValue(), LONGEST_WAIT.toMillis()));
    }

    private static Request request(Input line) {
        String address = line.optional("address", Input::text, "");
        Failure.checkLimit(address.length(), MOST_ADDRESS_CHARS, "characters in an address");
        return new Request(
                line.field("client").text(),
                line.field("user").text(),
                password(line),
                address.isEmpty() ? null : address,
                line.optional("takeOver", Input::bool, true),
                line.optional("cleanStart", Input::bool, false),
                line.optional("keepSession", Input::bool, false));
    }

    private static byte[] password(Input line) {
        Input encoded = line.optional("passwordBase64");
        if (encoded != null && line.optional("password") != null) {
            throw line.bad("give password or passwordBase64, not both");
        }
        byte[] password = encoded == null ? line.field("password").text().getBytes(UTF_8) : decode(encoded);
        Failure.checkLimit(password.length, MOST_PASSWORD_BYTES, "bytes in a password");
        return password;
    }

    private static byte[] decode(Input base64) {
        try {
            return Base64.getDecoder().decode(base64.text());
        } catch (IllegalArgumentException malformed) {
            throw base64.bad("expected Base64");
        }
    }
}
