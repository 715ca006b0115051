package io.twinlog.bench.wave;

import com.fasterxml.jackson.core.JsonPointer;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import io.twinlog.bench.load.HttpPool;
import io.twinlog.bench.load.Names;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Version;
import java.io.IOException;
import java.time.Duration;
import java.util.Base64;
import java.util.Locale;

/** The admission as JSON, through {@code POST /v1/tx}. Every value in it is safe to write without escapes. */
final class HttpAdmissions implements AutoCloseable {
    private static final ObjectMapper JSON = new ObjectMapper();
    private static final JsonPointer CLAIM = JsonPointer.compile("/results/2/then/0");
    private static final JsonPointer DELETED = JsonPointer.compile("/results/2/then/1/then/1/deleted");

    private final WaveTables tables;
    private final Names names;
    private final HttpPool pool;

    HttpAdmissions(WaveTables tables, WaveOptions options) {
        this.tables = tables;
        names = options.names();
        pool = new HttpPool(options.httpAddresses, Duration.ofMillis(options.deadlineMs));
    }

    void send(DeviceCall call) {
        pool.post(call.tenancy.broker, "/v1/tx", request(call), body -> read(call, body), call::fail);
    }

    private String request(DeviceCall call) {
        String user = Names.name(call.user);
        String client = names.clientId(call.device, call.generation);
        String connection = Base64.getEncoder().encodeToString(names.connectionId(call.device, call.connection));
        String filler = Base64.getEncoder().encodeToString(names.filler(call.connection, call.fillerBytes));
        String lease = call.tenancy.lease == null ? "" : ",'lease':'" + call.tenancy.lease + "'";
        String json = "{'epoch':" + call.tenancy.epoch + ",'steps':["
                + "{'op':'get','name':'user','quiet':true,'table':'" + tables.users.name() + "','key':{'name':'" + user
                + "'}},"
                + "{'op':'get','name':'may','quiet':true,'table':'" + tables.permissions.name() + "','key':{'name':'"
                + user + "'}},"
                + "{'op':'if','condition':{'all':[{'eq':[{'ref':'user.enabled'},true]},{'found':'may'}]},'then':["
                + "{'op':'put','name':'old','table':'" + tables.clients.name() + "','row':{'id':'" + client
                + "','connection':'" + connection + "','broker':" + call.tenancy.broker + "}" + lease + "},"
                + "{'op':'if','condition':{'found':'old'},'then':["
                + "{'op':'delete','quiet':true,'table':'" + tables.connections.name()
                + "','key':{'id':{'ref':'old.connection'}}},"
                + "{'op':'delete_prefix','table':'" + tables.subscriptions.name()
                + "','prefix':{'connection':{'ref':'old.connection'}}}]},"
                + "{'op':'put','quiet':true,'table':'" + tables.connections.name() + "','row':{'id':'" + connection
                + "','client':'" + client + "','user':'" + user + "','filler':'" + filler + "'}" + lease + "}]}]}";
        return json.replace('\'', '"');
    }

    private void read(DeviceCall call, byte[] body) {
        try {
            JsonNode reply = JSON.readTree(body);
            JsonNode error = reply.path("error");
            if (error.isMissingNode()) {
                call.succeed(answer(call, reply));
            } else {
                ErrorCode code = ErrorCode.valueOf(error.path("code").asText().toUpperCase(Locale.ROOT));
                call.fail(code.failure(error.path("message").asText()));
            }
        } catch (IOException | RuntimeException e) {
            call.garbled(e);
        }
    }

    private Answer answer(DeviceCall call, JsonNode reply) throws IOException {
        Version version = Version.parse(reply.path("version").asText());
        JsonNode claim = reply.requiredAt(CLAIM);
        if (claim.isNull()) {
            return Answer.unchanged(version);
        }
        JsonNode old = claim.required("row");
        if (old.isNull()) {
            return Answer.applied(version, 0);
        }
        return new Answer(
                version,
                true,
                names.connectionIn(old.required("connection").binaryValue(), call.device),
                old.required("broker").asLong(),
                reply.requiredAt(DELETED).asLong());
    }

    @Override
    public void close() {
        pool.close();
    }
}
