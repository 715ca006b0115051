package io.twinlog.core.worker;

import io.twinlog.core.callers.Binding;
import io.twinlog.core.callers.ClientConnection;
import io.twinlog.core.callers.Pool;
import io.twinlog.core.disk.Fetched;
import io.twinlog.core.port.Access;
import io.twinlog.core.transactions.Invocation;
import io.twinlog.core.transactions.ProgramSource;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Carries a session's requests to the loop, and the loop's replies back. Both are charged to it on the way. */
final class LoopLink implements ClientConnection {
    /** With this many on their way, the rest wait in the inbox, where a dead one costs least. */
    private static final int MOST_IN_TRANSIT = 1024;

    private static final int MESSAGE_BYTES = 128;

    private final Session session;
    private final Worker worker;
    private final Workplace place;
    private final Access access;
    private final AtomicInteger inTransit = new AtomicInteger();
    private final AtomicInteger writesInTransit = new AtomicInteger();
    private final AtomicInteger middlePartsInTransit = new AtomicInteger();
    private final AtomicReference<@Nullable Runnable> onWritesTaken = new AtomicReference<>();

    /** The memory tables that the writes in transit may touch, and perhaps others. Only the worker uses it. */
    private long tableBitsInTransit;

    LoopLink(Session session, Access access) {
        this.session = session;
        this.worker = session.worker;
        this.place = worker.place;
        this.access = access;
    }

    Access access() {
        return access;
    }

    boolean isFull() {
        return inTransit.get() >= MOST_IN_TRANSIT;
    }

    /**
     * Returns false if the loop has taken every call that may share a memory row with this program. Otherwise the task runs on the
     * worker once it has.
     */
    boolean whenCallsTaken(ProgramSource program, Runnable task) {
        if (writesInTransit.get() == 0 || (tableBitsInTransit & program.memoryTableBits(place.schema())) == 0) {
            return false;
        }
        onWritesTaken.set(task);
        return writesInTransit.get() > 0;
    }

    /** Whether the last part of a transaction, if it ran on the worker now, might overtake the part before it. */
    boolean hasMiddlePartsInTransit() {
        return middlePartsInTransit.get() > 0;
    }

    private void noteWriteTaken() {
        Runnable task = writesInTransit.decrementAndGet() == 0 ? onWritesTaken.getAndSet(null) : null;
        if (task != null) {
            worker.execute(task);
        }
    }

    void hand(Request request, int bytes) {
        Runnable onTaken = charge(bytes);
        place.threads.onLoop(() -> {
            onTaken.run();
            worker.desk.onRequest(this, request);
        });
    }

    void hand(Call call, Request.Call request, boolean needsLocks) {
        ProgramSource program = call.program;
        Invocation invocation = program != null && request.command() instanceof Command.WithProgram command
                ? new Invocation(program, command.arguments(), principal())
                : null;
        Fetched fetched = call.fetched;
        call.fetched = null;
        call.resting = null;
        long bytes = invocation == null ? call.encoded.bytes() : invocation.heapBytes();
        Runnable uncharge = charge(bytes + (fetched == null ? 0 : fetched.bytes()));
        boolean writes = noteInTransit(call);
        boolean middlePart = call.encoded.isLaterPart() && call.encoded.ending() != Command.Ending.COMMIT;
        if (middlePart) {
            middlePartsInTransit.incrementAndGet();
        }
        Runnable onTaken = () -> {
            uncharge.run();
            if (writes) {
                noteWriteTaken();
            }
            if (middlePart) {
                middlePartsInTransit.decrementAndGet();
            }
        };
        HandedCall handed =
                new HandedCall(request, invocation, call.binding, call.deadlineNanos, needsLocks, fetched, onTaken);
        place.threads.onLoop(() -> {
            if (!worker.desk.onCall(this, handed)) {
                onTaken.run();
            }
        });
    }

    /** Returns false if the call can change no memory table. */
    private boolean noteInTransit(Call call) {
        Command.Ending ending = call.encoded.ending();
        if (call.binding == null || call.encoded.isRenewal() || (ending != null && ending != Command.Ending.COMMIT)) {
            return false;
        }
        ProgramSource program = call.program;
        long bits = program != null ? program.memoryTableBits(place.schema()) : -1;
        if (bits != 0) {
            tableBitsInTransit = bits | (writesInTransit.getAndIncrement() == 0 ? 0 : tableBitsInTransit);
        }
        return bits != 0;
    }

    private Runnable charge(long bytes) {
        inTransit.incrementAndGet();
        session.requests.add(MESSAGE_BYTES + bytes);
        return () -> {
            session.requests.add(-MESSAGE_BYTES - bytes);
            inTransit.decrementAndGet();
        };
    }

    void onClosed() {
        access.close();
        place.threads.onLoop(() -> worker.desk.onClosed(this));
    }

    @Override
    public void send(Reply reply) {
        long bytes = weigh(reply);
        Schema schema = place.schema();
        session.answers.add(bytes);
        worker.execute(() -> {
            session.answers.add(-bytes);
            session.deliver(reply, schema);
        });
    }

    private static long weigh(Reply reply) {
        long bytes = MESSAGE_BYTES;
        if (reply instanceof Reply.Done done) {
            bytes += done.result().length;
        } else if (reply instanceof Reply.Changes changes) {
            for (Reply.Change change : changes.changes()) {
                bytes += MESSAGE_BYTES + change.key().length;
                bytes += change.oldValue() == null ? 0 : change.oldValue().length;
                bytes += change.newValue() == null ? 0 : change.newValue().length;
            }
        }
        return bytes;
    }

    @Override
    public void bind(Binding binding, Reply.Attached answer) {
        Schema schema = place.schema();
        worker.execute(() -> {
            session.intake.bind(binding, answer.session());
            session.deliver(answer, schema);
        });
    }

    @Override
    public boolean congested() {
        long held = session.answers.heldBytes();
        return held >= session.outbox.congestedBytes
                || held > place.budget.answers().freeBytes();
    }

    @Override
    public Pool.Account waiting() {
        return session.waiting;
    }

    @Override
    public String principal() {
        return access.principal();
    }

    @Override
    public boolean isAdmin() {
        return access.isAdmin();
    }

    @Override
    public void close() {
        worker.execute(() -> session.close(true));
    }
}
