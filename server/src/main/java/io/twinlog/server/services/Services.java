package io.twinlog.server.services;

import io.twinlog.client.Twinlog;
import io.twinlog.node.activity.AuditQueue;
import io.twinlog.node.activity.AuditQueue.Refusal;
import io.twinlog.ports.Access;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.clients.OwnClients;
import io.twinlog.server.json.Input;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import io.twinlog.server.security.Credentials;
import io.twinlog.server.security.Delegation;
import io.twinlog.transactions.locks.Origin;
import io.twinlog.transactions.state.AuditWords;
import io.twinlog.transactions.state.ChangeNote;
import java.time.Duration;
import java.util.List;
import java.util.ServiceLoader;
import java.util.concurrent.CompletableFuture;
import org.jspecify.annotations.Nullable;

/** Runs the operations of every {@link Service} on a node, off its own threads. Each gives its answer as JSON. Safe on any thread. */
public final class Services implements AutoCloseable {
    public static final List<Operation<?>> OPERATIONS =
            ServiceLoader.load(Service.class, Service.class.getClassLoader()).stream()
                    .flatMap(service -> service.get().operations().stream())
                    .toList();

    /** Long enough for a failover. An operation may also wait this long for its turn. */
    private static final Duration CALL_TIMEOUT = Duration.ofSeconds(3);

    /** No write is sent later than this after the request. */
    private static final Duration LAST_WRITE = Duration.ofSeconds(10);

    /** How long a caller waits for the answer. */
    static final Duration PATIENCE = LAST_WRITE.plus(CALL_TIMEOUT.multipliedBy(2));

    /** The longest password fits, in Base64. */
    private static final int ARGUMENT_CHARS = 128 << 10;

    private final Credentials credentials;
    private final AuditQueue audit;
    private final Turns turns = new Turns(CALL_TIMEOUT);
    private final @Nullable DelegatedClients delegates;

    /** @param clients null on a node that asks for no credentials */
    public Services(Credentials credentials, AuditQueue audit, @Nullable OwnClients clients) {
        this.audit = audit;
        this.credentials = credentials;
        this.delegates = clients == null
                ? null
                : new DelegatedClients(
                        credentials,
                        (token, thread) -> clients.options().token(token).connect(clients.driverOn(thread)));
    }

    /** For a caller whose own client is in this process. One with a mandate asks as a command would, so that its caps apply. */
    public CompletableFuture<String> perform(Operation<?> operation, Access caller, Twinlog client, Input arguments) {
        if (Credentials.hasMandate(caller)) {
            return client.withTimeout(PATIENCE)
                    .adminAsync(operation.action(), arguments.node().toString());
        }
        long askedNanos = System.nanoTime();
        Operation.Trail trail = trailOf(new Origin(caller.principal(), "", 0), caller.isAdmin(), false);
        return turns.run(
                caller.principal(), () -> textOf(operation.run(timed(client, askedNanos), null, arguments, trail)));
    }

    CompletableFuture<String> performFor(Access caller, Origin origin, Operation<?> operation, String arguments) {
        long askedNanos = System.nanoTime();
        Delegation delegation = credentials.delegationFor(caller).orElse(null);
        if (delegation == null || delegates == null) {
            throw ErrorCode.UNAVAILABLE.failure("this node knows of no mandate of the credential");
        }
        Operation.Trail trail = trailOf(origin, false, true);
        try {
            Failure.checkLimit(arguments.length(), ARGUMENT_CHARS, "characters in a request under a mandate");
        } catch (Failure tooLarge) {
            return audit.addRefusal(
                            operation.kindOfFailure(),
                            origin.credential(),
                            origin.address(),
                            new AuditWords(operation.name(), ""),
                            String.valueOf(tooLarge.getMessage()))
                    .thenCompose(_ -> CompletableFuture.failedFuture(tooLarge));
        }
        return turns.run(caller.principal(), () -> {
            if (operation.effect() != Operation.Effect.READS && !audit.hasRoomForChangeBy(caller.principal())) {
                throw ErrorCode.OVERLOADED.failure("too many of the credential's changes wait for the audit trail");
            }
            Input given = Json.parse(arguments);
            return delegates.using(
                    delegation, db -> textOf(operation.run(timed(db, askedNanos), delegation, given, trail)));
        });
    }

    /** @param hasRoom whether room was found for a change before it ran */
    private Operation.Trail trailOf(Origin caller, boolean isAdmin, boolean hasRoom) {
        return new Operation.Trail() {
            @Override
            public ChangeNote forCommit(AuditWords words) {
                byte[] content = new ChangeNote(words, caller.address(), "").contentBy(caller.credential());
                return new ChangeNote(words, caller.address(), credentials.seal(content));
            }

            @Override
            public void noteChange(AuditWords words, String doubt) {
                if (isAdmin) {
                    audit.addAction(caller.credential(), caller.address(), words, doubt);
                } else {
                    audit.addChange(caller, words, doubt, hasRoom);
                }
            }

            @Override
            public void noteRefusal(Refusal kind, AuditWords words, String why) {
                audit.addRefusal(kind, caller.credential(), caller.address(), words, why)
                        .join();
            }
        };
    }

    private static Twinlog timed(Twinlog client, long askedNanos) {
        return client.withTimeout(CALL_TIMEOUT).onlyWhile(() -> System.nanoTime() - askedNanos < LAST_WRITE.toNanos());
    }

    private static String textOf(Object answer) {
        return Json.text(Records.json(answer));
    }

    @Override
    public void close() {
        if (delegates != null) {
            delegates.close();
        }
    }
}
