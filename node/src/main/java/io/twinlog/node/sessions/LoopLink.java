package io.twinlog.node.sessions;

import io.twinlog.ports.Access;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.MemoryPool;
import io.twinlog.transactions.admission.SessionBinding;
import java.util.concurrent.atomic.AtomicInteger;

/** Carries a session's requests to the loop, and the loop's replies back. Both are charged to it on the way. */
final class LoopLink implements ClientConnection {
    /** With this many on their way, the rest wait in the inbox, where a dead one costs least. */
    private static final int MOST_IN_TRANSIT = 1024;

    private static final int MESSAGE_BYTES = 128;
    private static final long SEQUENCE_BYTES = 24;

    private final Session session;
    private final Worker worker;
    private final WorkerGroup place;
    private final Access access;
    private final AtomicInteger inTransit = new AtomicInteger();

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

    Access access() {
        return access;
    }

    boolean isFull() {
        return inTransit.get() >= MOST_IN_TRANSIT;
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

    void hand(Request request, int bytes) {
        Runnable onTaken = charge(bytes);
        place.threads.onLoop(() -> {
            onTaken.run();
            worker.loopRequests.onRequest(this, request);
        });
    }

    void hand(Call call, Request.Call request) {
        HandedCall handed = new HandedCall(request, call.binding, call.deadlineNanos, charge(call.encoded.bytes()));
        place.threads.onLoop(() -> {
            if (!worker.loopRequests.onCall(this, handed)) {
                handed.onTaken().run();
            }
        });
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
        place.threads.onLoop(() -> worker.loopRequests.onClosed(this));
    }

    @Override
    public void send(Reply reply) {
        if (reply instanceof Reply.Welcome welcome) {
            protocolVersion = welcome.version();
        }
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
    public boolean isAdmin() {
        return access.isAdmin();
    }

    @Override
    public void close() {
        worker.execute(() -> session.close(true));
    }
}
