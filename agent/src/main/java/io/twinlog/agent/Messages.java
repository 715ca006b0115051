package io.twinlog.agent;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Request;
import io.twinlog.broker.policy.Rights;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.util.Base64;
import java.util.Collection;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** The JSON of the adapters' protocol. Each output is the fields of one line. */
final class Messages {
    /** As in MQTT. */
    private static final int MOST_PASSWORD_BYTES = 65_535;

    private static final int MOST_ADDRESS_CHARS = 256;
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

    sealed interface Call {}

    record Admit(Request request) implements Call {}

    record Release(String connection) implements Call {}

    record Discarded(String connection, List<String> otherBrokers) implements Call {}

    record Resume(String ticket) implements Call {}

    record Hello() implements Call {}

    record Stored(List<String> clients, boolean isComplete) implements Call {}

    record Audited(String client, boolean isStored) implements Call {}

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
            case "release" ->
                new Release(line.allowOnly(List.of("id", "op", "connection"))
                        .field("connection")
                        .text());
            case "resume" ->
                new Resume(line.allowOnly(List.of("id", "op", "ticket"))
                        .field("ticket")
                        .text());
            case "discarded" ->
                new Discarded(
                        line.allowOnly(List.of("id", "op", "connection", "brokers"))
                                .field("connection")
                                .text(),
                        line.optional("brokers", names -> names.list(Input::text), List.of()));
            case "hello" -> {
                line.allowOnly(List.of("id", "op"));
                yield new Hello();
            }
            case "stored" ->
                new Stored(
                        line.allowOnly(List.of("id", "op", "clients", "complete"))
                                .optional("clients", ids -> ids.list(Input::text), List.of()),
                        line.field("complete").bool());
            case "audited" ->
                new Audited(
                        line.allowOnly(List.of("id", "op", "client", "stored"))
                                .field("client")
                                .text(),
                        line.field("stored").bool());
            default ->
                throw op.bad("expected admit, release, resume, discarded, hello, stored or audited, found "
                        + Failure.quote(op.text()));
        };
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

    static Json.Output answer(JsonNode id, Json.Output fields) {
        return out -> {
            if (id.isIntegralNumber()) {
                out.writeFieldName("id");
                out.writeNumber(id.asText());
            } else {
                out.writeStringField("id", id.textValue());
            }
            fields.writeTo(out);
        };
    }

    static Json.Output admitted(String broker, String id, Connection connection, String ticket) {
        return out -> {
            out.writeStringField("connection", id);
            out.writeStringField("ticket", ticket);
            String displaced = connection.displacedOn().orElse(null);
            if (displaced == null) {
                out.writeNullField("displaced");
            } else {
                out.writeObjectFieldStart("displaced");
                out.writeStringField("broker", displaced);
                out.writeEndObject();
            }
            out.writeBooleanField("staleSession", connection.hasStaleSession());
            writeList("staleOn", connection.staleOn(), out);
            out.writeStringField("broker", broker);
            write(connection.login().computeRights(), out);
        };
    }

    static Json.Output error(String code, @Nullable String reason, @Nullable String message) {
        return out -> {
            out.writeObjectFieldStart("error");
            out.writeStringField("code", code);
            if (reason != null) {
                out.writeStringField("reason", reason);
            }
            out.writeStringField("message", message);
            out.writeEndObject();
        };
    }

    static Json.Output changed(Connection connection, String ticket) {
        return out -> {
            out.writeStringField("event", "rights");
            out.writeStringField("connection", connection.id());
            out.writeStringField("ticket", ticket);
            write(connection.login().computeRights(), out);
        };
    }

    static Json.Output audit(String clientId) {
        return out -> {
            out.writeStringField("event", "audit");
            out.writeStringField("client", clientId);
        };
    }

    static Json.Output close(String id, Connection connection, Why why) {
        return out -> {
            out.writeStringField("event", "close");
            out.writeStringField("connection", id);
            out.writeStringField("why", Json.label(why));
            if (why == Why.USER) {
                write("publish", connection.login().computeRights().publish(), out);
            }
        };
    }

    private static void write(Rights rights, JsonGenerator out) throws IOException {
        writeList("roles", rights.roles(), out);
        out.writeStringField("tenant", rights.tenant());
        write("publish", rights.publish(), out);
        write("subscribe", rights.subscribe(), out);
    }

    private static void write(String field, Rights.Topics topics, JsonGenerator out) throws IOException {
        out.writeObjectFieldStart(field);
        writeList("allow", topics.allow(), out);
        writeList("deny", topics.deny(), out);
        out.writeEndObject();
    }

    private static void writeList(String field, @Nullable Collection<?> items, JsonGenerator out) throws IOException {
        if (items == null) {
            out.writeNullField(field);
            return;
        }
        out.writeArrayFieldStart(field);
        for (Object item : items) {
            out.writeString(item.toString());
        }
        out.writeEndArray();
    }
}
