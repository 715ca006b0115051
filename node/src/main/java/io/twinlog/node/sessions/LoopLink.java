package io.twinlog.node.sessions;

import io.twinlog.ports.Access;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.admission.SessionBinding;
import io.twinlog.transactions.locks.Origin;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.atomic.AtomicReference;
import org.jspecify.annotations.Nullable;

/** Carries a session's requests to the loop, and the loop's replies back. Both are charged to it on the way. */
final class LoopLink implements ClientConnection {
    /** With this many on their way, the rest wait in the inbox, where a dead one costs least. */
    private static final int MOST_IN_TRANSIT = 1024;

    private static final int MESSAGE_BYTES = 128;
    private static final long SEQUENCE_BYTES = 24;
    /** A request's objects, and the tasks that carry it. */
    private static final long REQUEST_BYTES = 320;
    /** What a name or value of a list takes once it is decoded, beside its content. */
    private static final long ITEM_BYTES = 64;
    /** The loop's time for an answer of this size is too short to count. */
    private static final int FREE_ANSWER_BYTES = 4 << 10;

    private final Session session;
    private final Worker worker;
    private final WorkerGroup place;
    private final Access access;
    private final AtomicInteger inTransit = new AtomicInteger();
    private final AtomicLong bytesInTransit = new AtomicLong();
    /** The confirmation that the loop has yet to take. */
    private final AtomicReference<Request.@Nullable Confirm> confirmation = new AtomicReference<>();

    /** The resent calls that the loop is looking up. Only the worker uses it. */
    private int lookUps;

    /** Only the loop uses it. */
    private int protocolVersion;

    LoopLink(Session session, Access access) {
        this.session = session;
        this.worker = session.worker;
        this.place = worker.place;
        this.access = access;
    }

    @Override
    public Access access() {
        return access;
    }

    /** Whether further requests must stay encoded. Each session may have one on its way, however full the pool is. */
    boolean isFull() {
        int count = inTransit.get();
        return count >= MOST_IN_TRANSIT
                || (count > 0 && bytesInTransit.get() > place.budget.requests().freeBytes());
    }

    /** Whether a request may go ahead of those in the inbox. */
    boolean hasRoomOutOfTurn() {
        MemoryPool pool = place.budget.requests();
        return bytesInTransit.get() < Math.max(pool.grainBytes(), pool.freeBytes() + pool.capacityBytes() / 2);
    }

    boolean hasLookUps() {
        return lookUps > 0;
    }

    /** Asks the loop whether a resent call has run before. If it has not, it comes back to the intake. */
    void lookUp(Call call, ResentCall resent) {
        lookUps++;
        Runnable onTaken = charge(0);
        place.threads.onLoop(() -> {
            boolean neverRan = place.view() instanceof TableView.Leading leading
                    && leading.resends().neverRan(resent, this::send);
            worker.execute(() -> {
                lookUps--;
                onTaken.run();
                session.intake.onLookedUp(call, neverRan);
            });
        });
    }

    /** A confirmation covers all earlier ones, so it takes the place of one that is still on its way. */
    void confirm(Request.Confirm confirm) {
        session.requests.add(weigh(confirm));
        Request.Confirm replaced = confirmation.getAndSet(confirm);
        if (replaced != null) {
            session.requests.add(-weigh(replaced));
            return;
        }
        place.threads.onLoop(() -> {
            Request.Confirm latest = Objects.requireNonNull(confirmation.getAndSet(null));
            session.requests.add(-weigh(latest));
            worker.loopRequests.onRequest(this, latest);
        });
    }

    private static long weigh(Request.Confirm confirm) {
        return MESSAGE_BYTES + (long) Long.BYTES * confirm.except().length;
    }

    void hand(Request request) {
        Runnable onTaken = charge(0);
        place.threads.onLoop(() -> {
            onTaken.run();
            worker.loopRequests.onRequest(this, request);
        });
    }

    void hand(Call call, Request.Call request) {
        int items = itemsOf(request.command());
        if (call.encoded.readsThePast()) {
            place.loopTime.chargeQuestion(principal(), items, place.clock.nowNanos());
        }
        // Decoded text can take two bytes for each that was sent.
        Runnable onTaken = charge(2L * call.encoded.bytes() + ITEM_BYTES * items);
        HandedCall handed = new HandedCall(request, call.binding, call.deadlineNanos, onTaken);
        place.threads.onLoop(() -> {
            if (!worker.loopRequests.onCall(this, handed)) {
                handed.onTaken().run();
            }
        });
    }

    private static int itemsOf(Command command) {
        return switch (command) {
            case Command.Watch watch -> watch.prefix().size();
            case Command.ReadChanges read ->
                read.tables().size() + read.prefix().size();
            case Command.ReadPastTables read ->
                read.tableIds().size() + read.names().size();
            default -> 0;
        };
    }

    private Runnable charge(long contentBytes) {
        long bytes = REQUEST_BYTES + contentBytes;
        inTransit.incrementAndGet();
        bytesInTransit.addAndGet(bytes);
        session.requests.add(bytes);
        return () -> {
            session.requests.add(-bytes);
            bytesInTransit.addAndGet(-bytes);
            inTransit.decrementAndGet();
        };
    }

    void onClosed() {
        access.close();
        place.threads.onLoop(() -> worker.loopRequests.onClosed(this));
    }

    @Override
    public void send(Reply reply) {
        if (reply instanceof Reply.Welcome welcome) {
            protocolVersion = welcome.version();
        } else if (reply instanceof Reply.Done done && done.result().length > FREE_ANSWER_BYTES) {
            place.loopTime.chargeAnswer(principal(), done.result().length, place.clock.nowNanos());
        }
        long bytes = weigh(reply);
        Schema schema = place.schema();
        session.answers.add(bytes);
        worker.execute(() -> {
            session.answers.add(-bytes);
            session.deliver(reply, schema);
        });
    }

    @Override
    public void holdRefusal(long sequence, CompletableFuture<?> noteKept) {
        worker.execute(() -> session.holdRefusal(sequence, noteKept));
    }

    private static long weigh(Reply reply) {
        long bytes = MESSAGE_BYTES;
        if (reply instanceof Reply.Done done) {
            bytes += done.result().length;
        } else if (reply instanceof Reply.WatchedTable watched) {
            bytes += watched.table().encodedBytes();
        } else if (reply instanceof Reply.Changes changes) {
            return Reply.Changes.heapBytes(changes.changes());
        } else if (reply instanceof Reply.SharedChanges shared) {
            bytes += shared.changes().length
                    + SEQUENCE_BYTES * shared.sequences().size();
        } else if (reply instanceof Reply.WatchProgress progress) {
            bytes += SEQUENCE_BYTES * progress.lagging().size();
        }
        return bytes;
    }

    @Override
    public void bind(SessionBinding binding, Reply.Attached answer) {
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

    /** One batch of changes can overdraw the pool by itself, for as long as its watcher takes to read it. */
    @Override
    public boolean hasRoomForAnswer() {
        MemoryPool pool = place.budget.answers();
        return !congested()
                || (session.answers.heldBytes() < pool.grainBytes() && pool.freeBytes() > -pool.capacityBytes());
    }

    @Override
    public int protocolVersion() {
        return protocolVersion;
    }

    @Override
    public String principal() {
        return access.principal();
    }

    @Override
    public Origin origin() {
        return session.traffic.origin;
    }

    @Override
    public boolean mayRead(String table) {
        return access.mayRead(table);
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
