package io.twinlog.node.sessions;

import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.execute.Operation;
import io.twinlog.transactions.state.ClientRecord;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** Lets the loop have the store's own transactions run by a worker, like any caller's. It serves one registration. */
public final class OwnCalls {
    private static final int TIMEOUT_MS = 30_000;

    private final Worker worker;
    private final SessionBinding binding = new SessionBinding(0, new ClientRecord(0, ""), 0);
    private final Map<Long, Consumer<Optional<Reply.Failed>>> unanswered = new HashMap<>();
    private long lastSequence;

    /** Only the worker uses it. */
    private @Nullable Session session;

    public OwnCalls(Worker worker) {
        this.worker = worker;
        Consumer<Reply> onLoop = reply -> worker.place.threads.onLoop(() -> onReply(reply));
        worker.execute(() -> session = new Session(worker, new LocalCaller.Decoder(onLoop)));
    }

    /** The operation runs on the worker. The callback runs on the loop, and gets the failure or nothing. */
    public void run(Operation operation, Consumer<Optional<Reply.Failed>> done) {
        unanswered.put(++lastSequence, done);
        // The command is only a stand-in for the operation.
        byte[] frame = new FrameWriter()
                .add(new Request.Call(lastSequence, TIMEOUT_MS, 0, null, new Command.ReadSchema()))
                .finish()
                .toByteArray();
        worker.execute(() -> {
            Session own = Objects.requireNonNull(session);
            Call call = worker.newCall(own);
            call.read(
                    own,
                    null,
                    new ByteSource(frame, Wire.LENGTH_BYTES, frame.length - Wire.LENGTH_BYTES),
                    worker.place.clock.nowNanos());
            call.binding = binding;
            call.operation = operation;
            own.intake.wake(call);
        });
    }

    private void onReply(Reply reply) {
        Reply.Failed failure = reply instanceof Reply.Failed failed ? failed : null;
        var done = unanswered.remove(failure != null ? failure.sequence() : ((Reply.Done) reply).sequence());
        if (done != null) {
            done.accept(Optional.ofNullable(failure));
        }
    }

    /** No more of its calls run after this, and none is answered. Call this at a safepoint. */
    public void close() {
        binding.end();
        unanswered.clear();
        worker.execute(() -> Objects.requireNonNull(session).close(false));
    }
}
