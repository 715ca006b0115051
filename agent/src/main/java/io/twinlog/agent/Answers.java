package io.twinlog.agent;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.JsonNode;
import io.twinlog.broker.Connection;
import io.twinlog.broker.ConnectionListener.Why;
import io.twinlog.broker.Fate;
import io.twinlog.broker.Resumption;
import io.twinlog.broker.SessionClaim;
import io.twinlog.broker.policy.Rights;
import io.twinlog.server.json.Json;
import java.io.IOException;
import java.util.Collection;
import org.jspecify.annotations.Nullable;

/** What the agent says to an adapter. Each output is the fields of one line. */
final class Answers {
    private Answers() {}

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

    static Json.Output checked(String admission, Connection connection, Json.Output topics) {
        return out -> {
            out.writeStringField("admission", admission);
            out.writeBooleanField("entitled", connection.login().claimant().isEntitled());
            topics.writeTo(out);
        };
    }

    static Json.Output judged(SessionClaim.Verdict verdict) {
        return out -> {
            out.writeStringField("fate", Json.label(verdict.fate()));
            // An adapter of version 7 reads only this, and then destroys the session with its messages.
            out.writeBooleanField("stale", verdict.fate() == Fate.ENDED);
            out.writeStringField("stamp", verdict.newStamp());
        };
    }

    /** What a connection has now. */
    static Json.Output standing(Connection connection, Tickets tickets, Json.Output topics) {
        return out -> {
            Resumption resumption = connection.resumption();
            out.writeStringField("connection", resumption.standing().connection());
            out.writeStringField("ticket", tickets.issue(resumption));
            out.writeStringField("login", resumption.hashFingerprint());
            writeList("roles", resumption.roles(), out);
            out.writeStringField("tenant", resumption.tenant());
            topics.writeTo(out);
        };
    }

    static Json.Output admitted(String broker, Connection connection, Json.Output standing) {
        return out -> {
            standing.writeTo(out);
            String displaced = connection.displacedOn().orElse(null);
            if (displaced == null) {
                out.writeNullField("displaced");
            } else {
                out.writeObjectFieldStart("displaced");
                out.writeStringField("broker", displaced);
                out.writeEndObject();
            }
            out.writeBooleanField("outdatedSession", connection.hasOutdatedSession());
            out.writeBooleanField("staleSession", connection.hasStaleSession());
            writeList("staleOn", connection.staleOn(), out);
            out.writeStringField("broker", broker);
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

    static Json.Output changed(Json.Output standing) {
        return out -> {
            out.writeStringField("event", "rights");
            standing.writeTo(out);
        };
    }

    static Json.Output audit(String clientId, boolean isPlain) {
        return out -> {
            out.writeStringField("event", "audit");
            out.writeStringField("client", clientId);
            if (isPlain) {
                out.writeBooleanField("plain", true);
            }
        };
    }

    static Json.Output aboutSession(String event, String clientId) {
        return out -> {
            out.writeStringField("event", event);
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

    static Json.Output topics(Rights rights) {
        return out -> {
            write("publish", rights.publish(), out);
            write("subscribe", rights.subscribe(), out);
        };
    }

    private static void write(String field, Rights.Topics topics, JsonGenerator out) throws IOException {
        out.writeObjectFieldStart(field);
        writeList("allow", topics.allow(), out);
        writeList("deny", topics.deny(), out);
        out.writeEndObject();
    }

    static void writeList(String field, @Nullable Collection<?> items, JsonGenerator out) throws IOException {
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
