package io.twinlog.node.sessions;

import io.twinlog.ports.Outlet;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.transactions.admission.AdmissionQueue;
import io.twinlog.transactions.admission.HeapBudget;
import io.twinlog.transactions.admission.MemoryPool;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;

/** A session's replies, from their encoding until they have left the process. */
final class Outbox {
    /** A client that takes less than this in half a second is not reading, as far as the node's memory is concerned. */
    private static final int PROGRESS_BYTES = 256 << 10;

    final long congestedBytes;
    private final long mostHeldBytes;
    private final WorkerGroup place;
    private final ReplyWriter writer;
    private final Outlet outlet;
    private final FrameQueue queue;
    private final MemoryPool.Account account;
    private final Runnable onBacklog;
    private final Map<Long, Optional<Reply.Failed>> heldFailures = new HashMap<>(0);
    private SchemaEdition sentSchema = SchemaEdition.NONE;
    private boolean sendsCounterparts;
    private boolean sendsCursors;
    private boolean awaitsFlush;
    private boolean closed;
    private volatile boolean silenced;
    private long unsentBytes;
    private long chargedBytes;

    /** The place of an answer that is held beside the pool, and how much of that is still to be sent. */
    private AdmissionQueue.@Nullable Pass largeAnswer;

    private long besideBytes;

    private long sentSinceProgress;
    private long progressNanos;

    /** @param onBacklog is run when a flush leaves bytes behind; {@link #review} must then be called now and then */
    Outbox(WorkerGroup place, ReplyWriter writer, Outlet outlet, MemoryPool.Account account, Runnable onBacklog) {
        this.place = place;
        this.writer = writer;
        this.outlet = outlet;
        this.queue = new FrameQueue(outlet);
        this.mostHeldBytes = place.budget.answers().capacityBytes() / 8;
        this.congestedBytes = outlet.congestedBytes();
        this.account = account;
        this.onBacklog = onBacklog;
    }

    void send(Reply reply) {
        if (!closed) {
            if (reply instanceof Reply.Failed failed) {
                if (!heldFailures.isEmpty() && heldFailures.replace(failed.sequence(), Optional.of(failed)) != null) {
                    return;
                }
                place.counters.countFailure(failed.code());
            }
            writer.framesFor(this)
                    .add(!sendsCursors && reply instanceof Reply.Advance advance ? advance.withDiskIndex(0) : reply);
        }
    }

    /** The call's failure is not sent until it is released. */
    void holdFailure(long sequence) {
        heldFailures.putIfAbsent(sequence, Optional.empty());
    }

    void releaseFailure(long sequence) {
        Optional.ofNullable(heldFailures.remove(sequence)).flatMap(held -> held).ifPresent(this::send);
    }

    void sendDone(long sequence, long epoch, long position, long counterpart, byte[] result, int offset, int length) {
        if (!closed) {
            writer.framesFor(this)
                    .addDone(sequence, epoch, position, sendsCounterparts ? counterpart : 0, result, offset, length);
        }
    }

    /** From now on each answer's version goes with its place in the other log. */
    void sendCounterparts() {
        sendsCounterparts = true;
    }

    /** The same for the versions that watches reach. */
    void sendCursors() {
        sendsCursors = true;
    }

    boolean lacks(Schema schema) {
        return sentSchema.precedes(schema);
    }

    /** Whether it has this schema, or there is room for what it would have to be sent. */
    boolean canFollow(Schema schema) {
        return !lacks(schema) || place.budget.answers().freeBytes() > 0 || place.schemaFeed.has(sentSchema, schema);
    }

    /** Call this before any reply that may name one of the schema's tables. */
    void sendIfNewer(Schema schema) {
        if (lacks(schema) && !closed) {
            writer.framesFor(this);
            writer.spill();
            place.schemaFeed.framesBetween(sentSchema, schema).forEach(queue::add);
            sentSchema = SchemaEdition.of(schema);
            charge(queue.feed());
        }
    }

    /**
     * Call this just before an answer. With a pass the answer takes nothing from the pool, and gives the pass up once
     * it has left.
     */
    void holdBeside(AdmissionQueue.@Nullable Pass pass, int bytes) {
        if (pass != null) {
            largeAnswer = pass;
            besideBytes = bytes;
            charge(0);
        }
    }

    private void charge(long bytes) {
        unsentBytes += bytes;
        besideBytes = closed ? 0 : besideBytes + Math.min(0, bytes);
        if (largeAnswer != null && besideBytes <= 0) {
            largeAnswer.leave();
            largeAnswer = null;
        }
        long owed = unsentBytes - (largeAnswer == null ? 0 : Math.min(unsentBytes, besideBytes));
        account.add(owed - chargedBytes);
        chargedBytes = owed;
    }

    /** Call this for a session that needs no schema. */
    void sendNoSchema() {
        sentSchema = new SchemaEdition(Long.MAX_VALUE, 0);
    }

    /** Returns true for the first call since the last flush. */
    boolean awaitFlush() {
        boolean first = !awaitsFlush;
        awaitsFlush = true;
        return first;
    }

    /** From any thread, ahead of a close. No reply that is made after this leaves. */
    void silence() {
        silenced = true;
    }

    void write(byte[] bytes, int length) {
        if (!closed && !silenced) {
            queue.write(bytes, length);
            charge(length);
        }
    }

    void flush() {
        awaitsFlush = false;
        if (!closed) {
            outlet.flush();
            review();
            if (hasBacklog()) {
                onBacklog.run();
            }
        }
    }

    /** Sends more of any shared frame, and gives back the room of what has left since it last looked. */
    void review() {
        if (!queue.isEmpty()) {
            charge(queue.feed());
        }
        long sent = unsentBytes - (closed ? 0 : outlet.unsentBytes() + queue.ownBytes());
        if (sent != 0) {
            charge(-sent);
            sentSinceProgress += sent;
        }
        if (unsentBytes == 0) {
            progressNanos = 0;
        } else if (progressNanos == 0 || sentSinceProgress >= PROGRESS_BYTES) {
            progressNanos = place.clock.nowNanos();
            sentSinceProgress = 0;
        }
    }

    /** Whether it holds memory that others wait for: more than any session may, a shared frame, or the one large answer. */
    boolean holdsMemoryInDemand() {
        HeapBudget budget = place.budget;
        return ((account.heldBytes() > budget.answers().grainBytes() || !queue.isEmpty())
                        && budget.answers().isShort())
                || (largeAnswer != null && budget.largeAnswer().hasWaiters());
    }

    boolean hasBacklog() {
        return unsentBytes > 0;
    }

    /** For how long the client has left its replies unread. */
    long unreadNanos(long nowNanos) {
        return progressNanos == 0 ? 0 : nowNanos - progressNanos;
    }

    /** Whether it should be given no more replies for now. Those that wait for the log do not count against the limit. */
    boolean isCongested() {
        return unsentBytes >= congestedBytes || !queue.isEmpty() || (unsentBytes > 0 && !account.hasRoomFor(0));
    }

    /** Whether more of its calls may run. This also counts the answers that wait for the log. */
    boolean hasRoom() {
        return !isCongested()
                && account.hasRoomFor(0)
                && account.heldBytes() <= mostHeldBytes
                && canFollow(place.schema());
    }

    void close(boolean gently) {
        if (gently) {
            writer.spill();
        }
        closed = true;
        queue.clear();
        review();
        charge(0);
        outlet.close(gently);
    }
}
