package io.twinlog.server.warmup;

import io.twinlog.client.Steps;
import io.twinlog.node.sessions.LocalCaller;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Values;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/** A client's connection to the lock manager on the {@link WarmupCluster}. All that it says and hears goes through the wire format. */
final class ToyClient {
    private static final long CLIENT_ID = 1;
    private static final int TIMEOUT_MS = 60_000;

    private final WarmupCluster stage;
    private final LocalCaller session;
    private final Queue<Reply> replies = new ArrayDeque<>();
    private final Reply.Attached attached;
    private long sequence;

    /**
     * Attaches, and prepares the programs of the {@link WarmupTraffic}.
     *
     * @param last the same client's connection before a failover, if there was one
     */
    ToyClient(WarmupCluster stage, @Nullable ToyClient last) {
        this.stage = stage;
        session = new LocalCaller(stage.awaitLockManager().node().workers().getFirst(), replies::add);
        sequence = last == null ? 0 : last.sequence;
        session.send(new Request.Attach(CLIENT_ID, last == null ? 1 : last.attached.attempt() + 1));
        attached = await(Reply.Attached.class);
        int id = 0;
        for (Steps program : WarmupTraffic.programs()) {
            session.send(new Request.Prepare(id++, program.toProgram()));
        }
    }

    Request.FirstSent sentNow() {
        return new Request.FirstSent(attached.session(), attached.diskPosition());
    }

    Reply.Done call(Command command) {
        session.send(new Request.Call(++sequence, TIMEOUT_MS, 0, null, command));
        return await(Reply.Done.class);
    }

    /** @param firstSent null unless the calls are to pass for ones that an earlier lock manager was sent */
    void run(List<WarmupTraffic.Draw> draws, Request.@Nullable FirstSent firstSent) {
        for (WarmupTraffic.Draw draw : draws) {
            Command run =
                    new Command.Run(new Command.ProgramRef(draw.program(), null), Values.encode(draw.arguments()));
            session.send(new Request.Call(++sequence, TIMEOUT_MS, 0, firstSent, run));
        }
        draws.forEach(_ -> await(Reply.Done.class));
        session.send(new Request.Confirm(sequence + 1, new long[0]));
    }

    private <T extends Reply> T await(Class<T> kind) {
        while (true) {
            stage.runUntil(() -> !replies.isEmpty());
            Reply reply = replies.remove();
            if (kind.isInstance(reply)) {
                return kind.cast(reply);
            } else if (reply instanceof Reply.Failed) {
                throw new IllegalStateException("the rehearsal was answered with " + reply);
            }
        }
    }
}
