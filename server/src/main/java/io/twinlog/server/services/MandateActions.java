package io.twinlog.server.services;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.node.AdminHandler;
import io.twinlog.node.Node;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Reply;
import io.twinlog.server.json.Problem;
import io.twinlog.server.security.Credentials;
import io.twinlog.server.security.Mandate;
import io.twinlog.transactions.admission.ClientConnection;
import java.util.Optional;
import java.util.concurrent.Executor;
import org.slf4j.LoggerFactory;

/** The node's side of {@link ServiceClient}. It passes any other action on. */
public record MandateActions(Services services, Node node, Executor loop, AdminHandler others) implements AdminHandler {
    @Override
    public void handle(ClientConnection connection, long sequence, Command.Admin command) {
        if (command.action().equals(Mandate.QUESTION)) {
            connection.send(done(sequence, "{\"hasMandate\":" + Credentials.hasMandate(connection.access()) + "}"));
        } else if (command.action().startsWith(Mandate.ACTION_PREFIX)) {
            perform(connection, sequence, command);
        } else {
            others.handle(connection, sequence, command);
        }
    }

    private void perform(ClientConnection connection, long sequence, Command.Admin command) {
        Operation<?> operation = operationOf(command)
                .orElseThrow(() ->
                        ErrorCode.BAD_REQUEST.failure("this node has no operation " + Failure.quote(command.action())));
        if (node.cluster().featureLevel() < FeatureLevel.RELEASE_0_8) {
            throw ErrorCode.UNAVAILABLE.failure("a mandate works once the upgrade to 0.8.0 has been finished");
        }
        var _ = services.performFor(connection.access(), connection.origin(), operation, command.argument())
                .whenCompleteAsync(
                        (json, error) ->
                                connection.send(error == null ? done(sequence, json) : failed(sequence, error)),
                        loop);
    }

    private static Optional<Operation<?>> operationOf(Command.Admin command) {
        return Services.OPERATIONS.stream()
                .filter(operation -> operation.action().equals(command.action()))
                .findFirst();
    }

    private Reply done(long sequence, String json) {
        return new Reply.Done(sequence, node.engine().epoch(), 0, json.getBytes(UTF_8));
    }

    private Reply failed(long sequence, Throwable error) {
        Problem problem = Problem.of(error).orElseGet(() -> {
            LoggerFactory.getLogger(MandateActions.class).error("An operation failed unexpectedly", error);
            return new Problem(0, ErrorCode.UNKNOWN_OUTCOME, "an internal error; the node's log has more");
        });
        return new Reply.Failed(sequence, node.engine().epoch(), problem.code(), problem.message());
    }

    @Override
    public boolean isReport(Command.Admin command) {
        return command.action().equals(Mandate.QUESTION)
                || operationOf(command)
                        .map(operation -> operation.effect() == Operation.Effect.READS)
                        .orElseGet(() -> others.isReport(command));
    }

    @Override
    public void onClosed(ClientConnection connection) {
        others.onClosed(connection);
    }
}
