package io.twinlog.client.internal;

import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.WatchTarget;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongPredicate;
import org.jspecify.annotations.Nullable;

/** One watch, and how far it has got. It lives on across the nodes that serve it in turn. */
public final class Subscription {
    /** The listener is called on the event thread, in order. It must not throw. */
    public interface Listener {
        void onStarted(Version after);

        /** A node that had got so far has taken the watch. */
        default void onAccepted(HistoryPosition published) {}

        /** The listener has been given every change of the disk commits up to there. */
        default void onCurrent(HistoryPosition published) {}

        /** The changes count as unread until {@code finished} runs, on any thread. */
        void onChanges(Reply.Changes changes, Schema names, Decoding shared, Runnable finished);

        /**
         * The table may be a later one of its name than the one that the watch is meant for. Returns whether the listener finds that
         * out before it passes the next gap or reset on.
         */
        default boolean looksForDrop() {
            return false;
        }

        /** The stream goes on after this version. */
        void onReset(Version start);

        /** Changes up to this version were missed, and the stream goes on after it. */
        void onGap(Version resumesAfter);

        /** A gap that nothing can fill, since the watch's version is too old to say which table it means. It stands for resets too. */
        default void onUnrecorded(Version resumesAfter) {
            onGap(resumesAfter);
        }

        /** Comes just before the end, if the version of the drop is known. */
        default void onDropped(Version at) {}

        /** Nothing follows. */
        void onEnded(Reply.Failed why);
    }

    final String table;
    final List<Value> prefix;
    /** As in {@link io.twinlog.protocol.Command.Watch}. */
    boolean lastIsStart;
    /** The deadline is for the first start only. */
    final Call.Terms terms;

    final Listener listener;
    final AtomicLong unreadBytes = new AtomicLong();

    @Nullable
    Version after;

    @Nullable
    Connection connection;

    /** The table as its node last gave it for this watch. Null before it has. */
    @Nullable
    Schema names;

    /** Whether its listener's last event said that changes were missed. */
    boolean toldOfLoss;

    long sequence;

    /** The table that it follows. That is settled by its first changes, reset or gap. */
    WatchTarget target = WatchTarget.UNKNOWN;

    /** The table that its present node has started it on. Another node may still know an earlier one of that name. */
    WatchTarget offered = WatchTarget.UNKNOWN;

    /** The last epoch in which it was started again only to find out whether its table is still there. */
    long checkedIn;

    /** The history of the last node that took it. */
    HistoryId history = HistoryId.UNKNOWN;

    /** The history that the client knew when it last asked a node for it. */
    HistoryId askedIn = HistoryId.UNKNOWN;

    int gapsInARow;
    boolean started;

    /** Whether its present node has started it. */
    boolean accepted;

    /** Whether it resumed, or fell behind, and its node has not since said that it is current. */
    boolean lagging;

    /** Whether its listener hears at once when only the version has moved, however many watches the client has. */
    final boolean eager;

    /** Until when a node that has taken the watch vouches for it, by having been heard from. Zero if none has taken it. */
    volatile long fedUntil;
    /** The weight of the batch that there was no room for. Until there is, the watch holds nothing on any node. */
    volatile long declinedBytes;

    /** Null if its batches count in the client's quota. */
    @Nullable
    LongPredicate payer;

    volatile boolean isHeldBack;

    Tried tried = Tried.NONE;
    long retryAt;
    String trouble = "no node has answered";

    public Subscription(
            String table,
            List<Value> prefix,
            @Nullable Version after,
            Call.Terms terms,
            boolean eager,
            Listener listener) {
        this.eager = eager;
        this.table = table;
        this.prefix = prefix;
        this.after = after;
        this.terms = terms;
        this.listener = listener;
    }

    /** Call this before it starts. */
    public Subscription withLastAsStart(boolean value) {
        lastIsStart = value;
        return this;
    }

    /**
     * For a listener that counts its batches itself. It is asked with the weight of each that has changes, just before it gets that.
     * If it refuses, the watch is {@linkplain WatchRouter#holdBack held back}. Call this before it starts.
     */
    public Subscription paidFor(LongPredicate pays) {
        payer = pays;
        return this;
    }

    /** May be called on any thread. */
    public boolean awaitsRoom() {
        return declinedBytes > 0 || isHeldBack;
    }

    /** May be called on any thread. */
    public boolean isFed(Timing timing) {
        long until = fedUntil;
        return timing.now() < until && until - Timing.WATCH_SILENCE >= timing.wokeAt();
    }
}
