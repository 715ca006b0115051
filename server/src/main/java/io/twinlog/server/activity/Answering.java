package io.twinlog.server.activity;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.node.Node;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Problem;
import io.twinlog.server.json.Records;
import io.twinlog.transactions.admission.ClientConnection;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** Sends a record as the answer to an operator's request. Its JSON is made off the loop. */
record Answering(Node node, Executor loop) {
    <T> void send(ClientConnection connection, long sequence, CompletableFuture<T> coming) {
        var _ = coming.thenApplyAsync(result -> Json.text(Records.json(result)).getBytes(UTF_8))
                .whenCompleteAsync(
                        (json, error) -> connection.send(
                                error == null
                                        ? new Reply.Done(sequence, node.engine().epoch(), 0, json)
                                        : failed(sequence, error)),
                        loop);
    }

    private Reply failed(long sequence, Throwable error) {
        Problem problem = Problem.of(error).orElseGet(() -> {
            LoggerFactory.getLogger(Answering.class).error("A report failed unexpectedly", error);
            return new Problem(0, ErrorCode.INTERNAL, "an internal error; the node's log has more");
        });
        return new Reply.Failed(sequence, node.engine().epoch(), problem.code(), problem.message());
    }
}
