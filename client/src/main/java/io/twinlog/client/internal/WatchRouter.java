package io.twinlog.client.internal;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.WatchTarget;
import io.twinlog.protocol.wire.ReplyCodec;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;

/** Keeps each watch flowing from some node, with no change skipped in silence and none repeated. */
public final class WatchRouter {
    private static final int START_TIMEOUT_MS = 1000;
    private static final int MOST_GAPS_DOUBTED = 4;

    // Waking its listener is most of what an idle watch costs, so listeners take turns to hear that only the version
    // has moved. Those of one turn share their wake-ups.
    private static final long SHORTEST_TURN = 80 * Timing.MS;
    private static final long ROUND_PER_WATCH = 10 * Timing.MS;
    private static final int FEWEST_IN_A_TURN = 128;
    private static final int MOST_TURNS = 32;

    private final Timing timing;
    private final NodeDirectory nodes;
    private final WatchPlacement placement;
    private final Catalog catalog;
    private final LongSupplier sequences;
    private final ChangeQuota unread;
    private final Set<Subscription> all = new LinkedHashSet<>();
    private final Map<Long, Subscription> bySequence = new HashMap<>();

    /** The watches that have got further than their listeners have heard, with no changes on the way. */
    private final Set<Subscription> untold = new LinkedHashSet<>();

    private long nextTurnAt;

    WatchRouter(
            Timing timing,
            NodeDirectory nodes,
            LeaderLocator locator,
            Catalog catalog,
            LongSupplier sequences,
            ChangeQuota unread) {
        this.unread = unread;
        this.timing = timing;
        this.nodes = nodes;
        this.placement = new WatchPlacement(timing, nodes, locator);
        this.catalog = catalog;
        this.sequences = sequences;
    }

    void add(Subscription watch) {
        all.add(watch);
        start(watch, timing.now());
    }

    public void cancel(Subscription watch) {
        all.remove(watch);
        untold.remove(watch);
        stop(watch);
    }

    /** Takes a watch that has started off its node, until it is resumed. */
    public void holdBack(Subscription watch) {
        watch.isHeldBack = true;
        untold.remove(watch);
        stop(watch);
    }

    /** @param after no later than the watch has got */
    public void resume(Subscription watch, Version after) {
        watch.isHeldBack = false;
        watch.after = after;
        watch.toldOfLoss = false;
        add(watch);
    }

    /** Returns whether any watch is without a node, or has progress to tell soon. */
    boolean tick(long now) {
        boolean homeless = false;
        long promisedBytes = 0;
        for (Subscription watch : List.copyOf(all)) {
            Reply.Rejected rejection = watch.connection == null ? nodes.finalRejection() : null;
            if (rejection != null) {
                end(watch, rejection.code(), rejection.message());
            } else if (!watch.started && now >= watch.terms.deadline()) {
                end(
                        watch,
                        ErrorCode.UNAVAILABLE,
                        "the watch did not start in time: " + watch.trouble + nodes.problems());
            } else if (watch.declinedBytes > 0) {
                if (watch.unreadBytes.get() == 0 && unread.mayResume(watch.declinedBytes, promisedBytes)) {
                    promisedBytes += watch.declinedBytes;
                    watch.declinedBytes = 0;
                    start(watch, now);
                }
            } else if (watch.connection == null && now >= watch.retryAt && !watch.isHeldBack) {
                start(watch, now);
            }
            if (watch.accepted) {
                noteFed(watch);
            }
            homeless |= !watch.started || watch.connection == null;
        }
        placement.toMoveOffManager(all, now).forEach(watch -> move(watch, now));
        tellProgress(now);
        return homeless || (!untold.isEmpty() && turnPeriod() < Timing.TICK_IDLE);
    }

    /** Its node is well, so what that has vouched for still holds. */
    private void move(Subscription watch, long now) {
        release(watch);
        start(watch, now);
    }

    private static void noteFed(Subscription watch) {
        watch.fedUntil = Objects.requireNonNull(watch.connection).lastHeard() + Timing.WATCH_SILENCE;
    }

    private void start(Subscription watch, long now) {
        String chosen = watch.terms.node();
        Connection connection =
                chosen != null ? nodes.connectIfRested(nodes.at(chosen), now) : placement.choose(now, watch.tried);
        if (connection == null) {
            watch.tried = Tried.NONE;
        } else {
            watch.connection = connection;
            watch.lagging = watch.after != null;
            watch.askedIn = catalog.newest().history();
            watch.sequence = sequences.getAsLong();
            bySequence.put(watch.sequence, watch);
            connection.watches++;
            Command command = new Command.Watch(watch.table, watch.prefix, watch.after, watch.lastIsStart);
            long epoch = watch.started ? 0 : watch.terms.epoch();
            connection.call(watch.sequence, now + START_TIMEOUT_MS * Timing.MS, epoch, null, command);
        }
    }

    private void stop(Subscription watch) {
        watch.fedUntil = 0;
        release(watch);
    }

    private void release(Subscription watch) {
        Connection connection = watch.connection;
        if (connection != null) {
            connection.send(new Request.Unwatch(watch.sequence));
            connection.watches--;
            connection.lastUsed = timing.now();
            bySequence.remove(watch.sequence);
            watch.connection = null;
            watch.names = null;
            watch.accepted = false;
        }
    }

    private void end(Subscription watch, ErrorCode code, String message) {
        cancel(watch);
        watch.listener.onEnded(new Reply.Failed(0, 0, code, message));
    }

    private void leaveNode(Subscription watch, String trouble) {
        long now = timing.now();
        if (watch.connection != null) {
            watch.connection.node.avoidForReadsUntil = now + Timing.AVOID_READER;
            watch.tried = watch.terms.node() == null ? watch.tried.and(watch.connection.node) : Tried.NONE;
        }
        stop(watch);
        watch.trouble = trouble;
        if (watch.terms.node() == null) {
            start(watch, now);
        } else {
            watch.retryAt = now + Timing.RECONNECT;
        }
    }

    void onClosed(Connection connection) {
        leaveAll(connection, watch -> true);
    }

    /** Where all nodes are slow, a watch that left each of them would mostly have none. */
    void onSuspect(Connection connection, long now) {
        Predicate<Subscription> isMovable = watch -> watch.connection == connection && watch.terms.node() == null;
        if (all.stream().anyMatch(isMovable) && placement.hasBetterThan(connection, now)) {
            leaveAll(connection, isMovable);
        }
    }

    private void leaveAll(Connection connection, Predicate<Subscription> which) {
        for (Subscription watch : List.copyOf(all)) {
            if (watch.connection == connection && which.test(watch)) {
                leaveNode(watch, connection.node.address + " is not answering");
            }
        }
    }

    boolean onDone(Reply.Done done) {
        Subscription watch = bySequence.isEmpty() ? null : bySequence.get(done.sequence());
        if (watch == null) {
            return false;
        }
        watch.tried = Tried.NONE;
        watch.accepted = true;
        watch.offered = WatchTarget.decode(done.result());
        noteFed(watch);
        Schema served = Objects.requireNonNull(watch.connection).schema();
        catalog.confirm(served, watch.askedIn);
        HistoryId before = watch.history;
        watch.history = served.history();
        if (!watch.started) {
            watch.started = true;
            if (watch.after == null) {
                watch.after = new Version(
                        done.epoch(), done.position(), watch.offered.published().diskIndex());
            }
            watch.listener.onStarted(watch.after);
        } else if (before.epoch() == done.epoch() && reusesEpoch(before, watch.history)) {
            // The disks went back and the epoch was used again, so the node took the version for one of its own.
            skipTo(watch, new Version(done.epoch(), 0), watch.listener::onReset);
            return true;
        }
        if (watch.target.equals(WatchTarget.UNKNOWN)
                && !watch.offered.gapThrough().equals(Version.ZERO)) {
            watch.offered = watch.offered.asMeant();
            skipTo(watch, watch.offered.gapThrough(), watch.listener::onUnrecorded);
        } else {
            watch.listener.onAccepted(watch.offered.published());
        }
        return true;
    }

    private static boolean reusesEpoch(HistoryId before, HistoryId now) {
        return before.epoch() == now.epoch() && before.differsFrom(now);
    }

    private static HistoryId servedHistory(Subscription watch) {
        return Objects.requireNonNull(watch.connection).schema().history();
    }

    boolean onFailed(Reply.Failed failed) {
        Subscription watch = bySequence.get(failed.sequence());
        // A watch that was accepted once can be too large only for a connection that has its limit of watches.
        if (watch != null && (failed.code().retryable() || (watch.started && failed.code() == ErrorCode.TOO_LARGE))) {
            leaveNode(watch, failed.message());
        } else if (watch != null && watch.started && failed.code() == ErrorCode.NO_SUCH_TABLE) {
            endAsDroppedUnseen(watch);
        } else if (watch != null && reusesEpoch(watch.history, servedHistory(watch))) {
            // Its version may lie in that history's future. Any other refusal will come again.
            watch.history = servedHistory(watch);
            skipTo(watch, new Version(watch.history.epoch(), 0), watch.listener::onReset);
        } else if (watch != null) {
            cancel(watch);
            watch.listener.onEnded(failed);
        }
        return watch != null;
    }

    void onTable(Reply.WatchedTable watched) {
        Subscription watch = bySequence.get(watched.sequence());
        if (watch != null) {
            watch.names = Schema.ofOnly(List.of(watched.table()))
                    .with(Objects.requireNonNull(watch.connection).schema().identities());
        }
    }

    void onChanges(Reply.SharedChanges shared) {
        List<Reply.Change> changes = ReplyCodec.decodeChanges(shared.changes());
        long bytes = Reply.Changes.heapBytes(changes);
        Decoding decoding = new Decoding();
        for (long sequence : shared.sequences()) {
            onChanges(new Reply.Changes(sequence, shared.tableId(), changes, shared.through()), bytes, decoding);
        }
    }

    void onChanges(Reply.Changes changes) {
        onChanges(changes, Reply.Changes.heapBytes(changes.changes()), new Decoding());
    }

    private void onChanges(Reply.Changes changes, long bytes, Decoding decoding) {
        Subscription watch = bySequence.get(changes.sequence());
        if (watch == null || !acceptFedTable(watch)) {
            return;
        }
        if (changes.changes().isEmpty()) {
            noteCurrent(watch);
        }
        if (changes.through().equals(watch.after)) {
            return;
        }
        watch.gapsInARow = 0;
        if (watch.payer != null) {
            if (changes.changes().isEmpty() || watch.payer.test(bytes)) {
                tell(watch, changes, 0, decoding);
            } else {
                holdBack(watch);
            }
        } else if (unread.hasRoom(watch.unreadBytes.get(), bytes)) {
            tell(watch, changes, bytes, decoding);
        } else {
            watch.declinedBytes = bytes;
            stop(watch);
        }
    }

    private static void noteCurrent(Subscription watch) {
        watch.lagging = false;
        watch.listener.onCurrent(watch.offered.published());
    }

    /** A node that has the changes knows of every drop among them. */
    private boolean acceptFedTable(Subscription watch) {
        if (watch.offered.isSuccessor()) {
            watch.offered = watch.offered.asMeant();
        }
        return acceptOfferedTable(watch);
    }

    private void tell(Subscription watch, Reply.Changes changes, long bytes, Decoding decoding) {
        Schema served = watch.connection == null ? catalog.newest() : watch.connection.schema();
        // The watch moves on only once its listener has the changes, which a full heap can prevent.
        watch.listener.onChanges(
                changes, watch.names != null ? watch.names : served, decoding, () -> addUnread(watch, -bytes));
        watch.after = changes.through();
        watch.toldOfLoss = false;
        untold.remove(watch);
        addUnread(watch, bytes);
    }

    void onProgress(Connection connection, Reply.WatchProgress progress) {
        Set<Long> lagging = new HashSet<>(progress.lagging());
        for (Subscription watch : List.copyOf(all)) {
            if (watch.connection == connection && watch.accepted) {
                watch.lagging = lagging.contains(watch.sequence);
                if (!watch.lagging && acceptFedTable(watch)) {
                    noteCurrent(watch);
                    advance(watch, progress.through());
                }
            }
        }
        tellProgress(timing.now());
    }

    private void advance(Subscription watch, Version through) {
        if (!through.equals(watch.after)) {
            untold.add(watch);
            watch.after = through;
            watch.gapsInARow = 0;
            watch.toldOfLoss = false;
            if (watch.eager) {
                tellProgress(watch);
            }
        }
    }

    private void tellProgress(long now) {
        if (!untold.isEmpty() && now >= nextTurnAt) {
            nextTurnAt = now + turnPeriod();
            untold.stream().limit(watchesInATurn()).toList().forEach(this::tellProgress);
        }
    }

    private int watchesInATurn() {
        return Math.max(FEWEST_IN_A_TURN, all.size() / MOST_TURNS);
    }

    private long turnPeriod() {
        long round = Math.min(all.size() * ROUND_PER_WATCH, MOST_TURNS * SHORTEST_TURN);
        return Math.max(SHORTEST_TURN, round * watchesInATurn() / Math.max(watchesInATurn(), all.size()));
    }

    /** A watch that has no room goes to the back of the line. */
    private void tellProgress(Subscription watch) {
        if (watch.payer != null || unread.hasRoom(watch.unreadBytes.get(), Reply.Changes.heapBytes(List.of()))) {
            tellProgressNow(watch);
        } else {
            untold.remove(watch);
            untold.add(watch);
        }
    }

    private void tellProgressNow(Subscription watch) {
        Version through = Objects.requireNonNull(watch.after);
        tell(
                watch,
                new Reply.Changes(watch.sequence, watch.target.tableId(), List.of(), through),
                Reply.Changes.heapBytes(List.of()),
                new Decoding());
    }

    private void addUnread(Subscription watch, long bytes) {
        unread.add(bytes);
        watch.unreadBytes.addAndGet(bytes);
    }

    void onEnded(Reply.WatchEnded ended) {
        Subscription watch = bySequence.get(ended.sequence());
        if (watch == null) {
            return;
        }
        Version at = ended.version();
        boolean nodeIsBehind = watch.after != null && at.compareTo(watch.after) < 0;
        if (ended.why() == Reply.WatchEnd.UNAVAILABLE || nodeIsBehind) {
            leaveNode(watch, "the node no longer follows the log");
        } else if (ended.why() == Reply.WatchEnd.TABLE_DROPPED) {
            if (new Version(at.epoch(), at.position() - 1).equals(watch.after)) {
                watch.listener.onDropped(at);
            }
            endAsDropped(watch);
        } else if (ended.why() == Reply.WatchEnd.GAP && worthAskingAnother(watch)) {
            watch.gapsInARow++;
            leaveNode(watch, "the node lacks the changes that come next");
        } else if (ended.why() == Reply.WatchEnd.GAP && hasLostItsTable(watch)) {
            endAsDroppedUnseen(watch);
        } else if (ended.why() == Reply.WatchEnd.RESET && mayHaveMissedADrop(watch, at.epoch())) {
            watch.checkedIn = at.epoch();
            stop(watch);
            start(watch, timing.now());
        } else if (ended.why() == Reply.WatchEnd.RESET) {
            skipTo(watch, new Version(at.epoch(), 0), watch.listener::onReset);
        } else {
            skipTo(watch, at, watch.listener::onGap);
        }
    }

    /** A node learns the last drops before a reset only with the new epoch's schema. */
    private static boolean mayHaveMissedADrop(Subscription watch, long newEpoch) {
        HistoryId known = servedHistory(watch);
        return !known.equals(HistoryId.UNKNOWN) && Math.max(known.epoch(), watch.checkedIn) < newEpoch;
    }

    private static boolean hasLostItsTable(Subscription watch) {
        int id = watch.offered.tableId();
        return id != 0 && Objects.requireNonNull(watch.connection).schema().withId(id) == null;
    }

    /** A watch whose table is gone must not be given a later version, from which a new watch would follow the next table. */
    private void skipTo(Subscription watch, Version next, Consumer<Version> tell) {
        if (acceptOfferedTable(watch)) {
            if (untold.contains(watch)) {
                // Its listener fills the gap from the last version that it has heard of.
                tellProgressNow(watch);
            }
            stop(watch);
            watch.gapsInARow = 0;
            tell.accept(next);
            untold.remove(watch);
            watch.after = next;
            watch.toldOfLoss = true;
            start(watch, timing.now());
        }
    }

    /** Ends the watch and returns false if that is not the table which it is meant for. */
    private boolean acceptOfferedTable(Subscription watch) {
        if (watch.offered.differsFrom(watch.target)
                || (watch.offered.isSuccessor() && !watch.listener.looksForDrop())) {
            endAsDroppedUnseen(watch);
            return false;
        }
        watch.target = watch.offered;
        return true;
    }

    /** A node that has just restarted lacks history that the others may still have. */
    private boolean worthAskingAnother(Subscription watch) {
        return watch.terms.node() == null
                && watch.gapsInARow < Math.min(MOST_GAPS_DOUBTED, nodes.all().size() - 1);
    }

    /** The watch has resumed on a node that no longer knows its table, so nobody can say what the last changes were. */
    private void endAsDroppedUnseen(Subscription watch) {
        if (!watch.toldOfLoss) {
            watch.listener.onGap(Objects.requireNonNull(watch.after));
        }
        endAsDropped(watch);
    }

    private void endAsDropped(Subscription watch) {
        end(watch, ErrorCode.NO_SUCH_TABLE, "the table " + watch.table + " was dropped");
    }

    void endAll(Reply.Failed why) {
        List.copyOf(all).forEach(watch -> end(watch, why.code(), why.message()));
    }
}
