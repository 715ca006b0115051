package io.twinlog.server.rehearsal;

import io.twinlog.core.worker.LocalCaller;
import io.twinlog.core.worker.Worker;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.program.Program;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.Queue;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** A client's connection to a toy node. All that it says and hears goes through the wire format. */
final class Caller {
    private static final int TIMEOUT_MS = 60_000;

    private final Worker worker;
    private final long clientId;
    private final Consumer<BooleanSupplier> waitUntil;
    private final Queue<Reply> replies = new ConcurrentLinkedQueue<>();
    private final Reply.Attached attached;

    /** Only the worker's thread uses it. */
    private @Nullable LocalCaller session;

    private long sequence;
    private int unanswered;

    /** Attaches, and prepares the programs of the {@link Traffic}. */
    Caller(Worker worker, long clientId, Consumer<BooleanSupplier> waitUntil) {
        this(worker, clientId, waitUntil, 1, 0);
    }

    private Caller(Worker worker, long clientId, Consumer<BooleanSupplier> waitUntil, long attempt, long sequence) {
        this.worker = worker;
        this.clientId = clientId;
        this.waitUntil = waitUntil;
        this.sequence = sequence;
        worker.execute(() -> session = new LocalCaller(worker, replies::add));
        List<Request> requests = new ArrayList<>(List.of(new Request.Attach(clientId, attempt)));
        for (Program program : Traffic.programs()) {
            requests.add(new Request.Prepare(requests.size() - 1, program));
        }
        say(requests);
        attached = await(Reply.Attached.class);
    }

    /** The same client, on another node. */
    Caller movedTo(Worker other) {
        return new Caller(other, clientId, waitUntil, attached.attempt() + 1, sequence);
    }

    Request.FirstSent sentNow() {
        return new Request.FirstSent(attached.session(), attached.diskPosition());
    }

    Reply.Done call(Command command) {
        send(List.of(command), null);
        unanswered--;
        return await(Reply.Done.class);
    }

    /** @param firstSent null unless the calls are to pass for ones that an earlier lock manager was sent */
    void send(List<Command> commands, Request.@Nullable FirstSent firstSent) {
        List<Request> requests = new ArrayList<>();
        if (unanswered == 0) {
            requests.add(new Request.Confirm(sequence + 1, new long[0]));
        }
        commands.forEach(command -> requests.add(new Request.Call(++sequence, TIMEOUT_MS, 0, firstSent, command)));
        unanswered += commands.size();
        say(requests);
    }

    void awaitAnswers() {
        for (; unanswered > 0; unanswered--) {
            var _ = await(Reply.Done.class);
        }
    }

    private void say(List<Request> requests) {
        worker.execute(() -> Objects.requireNonNull(session).send(requests));
    }

    private <T extends Reply> T await(Class<T> kind) {
        while (true) {
            waitUntil.accept(() -> !replies.isEmpty());
            Reply reply = replies.remove();
            if (kind.isInstance(reply)) {
                return kind.cast(reply);
            } else if (reply instanceof Reply.Failed || reply instanceof Reply.Detached) {
                throw new IllegalStateException("a toy node answered with " + reply);
            }
        }
    }
}
