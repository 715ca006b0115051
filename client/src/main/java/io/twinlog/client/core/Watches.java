package io.twinlog.client.core;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.WatchTarget;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.LongSupplier;

/** Keeps each watch flowing from some node, with no change skipped in silence and none repeated. */
public final class Watches {
    private static final int START_TIMEOUT_MS = 1000;
    private static final int MOST_GAPS_DOUBTED = 4;

    private final Timing timing;
    private final Nodes nodes;
    private final Catalog catalog;
    private final LongSupplier sequences;
    private final ChangeRoom unread;
    private final List<Subscription> all = new ArrayList<>();
    private final Map<Long, Subscription> bySequence = new HashMap<>();

    Watches(Timing timing, Nodes nodes, Catalog catalog, LongSupplier sequences, ChangeRoom unread) {
        this.unread = unread;
        this.timing = timing;
        this.nodes = nodes;
        this.catalog = catalog;
        this.sequences = sequences;
    }

    void add(Subscription watch) {
        all.add(watch);
        start(watch, timing.now());
    }

    public void cancel(Subscription watch) {
        all.remove(watch);
        stop(watch);
    }

    /** Returns whether any watch is without a node. */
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
            } else if (watch.connection == null && now >= watch.retryAt) {
                start(watch, now);
            }
            if (watch.fedUntil != 0) {
                noteFed(watch);
            }
            homeless |= !watch.started || watch.connection == null;
        }
        return homeless;
    }

    private static void noteFed(Subscription watch) {
        watch.fedUntil = Objects.requireNonNull(watch.connection).lastHeard() + Timing.WATCH_SILENCE;
    }

    private void start(Subscription watch, long now) {
        String chosen = watch.terms.node();
        Connection connection =
                chosen != null ? nodes.connectIfRested(nodes.at(chosen), now) : nodes.reader(now, watch.tried);
        if (connection == null) {
            watch.tried = Tried.NONE;
        } else {
            watch.connection = connection;
            watch.askedIn = catalog.newest().history();
            watch.sequence = sequences.getAsLong();
            bySequence.put(watch.sequence, watch);
            connection.watches++;
            Command command = new Command.Watch(watch.table, watch.prefix, watch.after);
            long epoch = watch.started ? 0 : watch.terms.epoch();
            connection.call(watch.sequence, now + START_TIMEOUT_MS * Timing.MS, epoch, null, command);
        }
    }

    private void stop(Subscription watch) {
        Connection connection = watch.connection;
        if (connection != null) {
            connection.send(new Request.Unwatch(watch.sequence));
            connection.watches--;
            connection.lastUsed = timing.now();
            bySequence.remove(watch.sequence);
            watch.connection = null;
            watch.names = null;
            watch.fedUntil = 0;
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

    void onTrouble(Connection connection, boolean closed) {
        for (Subscription watch : List.copyOf(all)) {
            if (watch.connection == connection && (closed || watch.terms.node() == null)) {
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
        watch.offered = WatchTarget.decode(done.result());
        noteFed(watch);
        Schema served = Objects.requireNonNull(watch.connection).schema();
        catalog.confirm(served, watch.askedIn);
        HistoryId before = watch.history;
        watch.history = served.history();
        if (!watch.started) {
            watch.started = true;
            if (watch.after == null) {
                watch.after = new Version(done.epoch(), done.position());
            }
            watch.listener.onStarted(watch.after);
        } else if (before.epoch() == done.epoch()
                && before.epoch() == watch.history.epoch()
                && before.differsFrom(watch.history)) {
            // The disks went back and the epoch was used again, so the node took the version for one of its own.
            skipTo(watch, new Version(done.epoch(), 0), watch.listener::onReset);
        }
        return true;
    }

    boolean onFailed(Reply.Failed failed) {
        Subscription watch = bySequence.get(failed.sequence());
        if (watch != null && failed.code().retryable()) {
            leaveNode(watch, failed.message());
        } else if (watch != null && watch.started && failed.code() == ErrorCode.NO_SUCH_TABLE) {
            endAsDroppedUnseen(watch);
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

    void onChanges(Reply.Changes changes) {
        Subscription watch = bySequence.get(changes.sequence());
        if (watch == null) {
            return;
        }
        if (watch.offered.tableId() == 0 || watch.offered.isSuccessor()) {
            // A node of release 0.5 names the table only here, and one that has the changes knows of every drop among
            // them.
            watch.offered = new WatchTarget(changes.tableId(), watch.offered.madeIn(), false);
        }
        if (!acceptOfferedTable(watch)) {
            return;
        }
        if (changes.through().equals(watch.after)) {
            return;
        }
        watch.gapsInARow = 0;
        long bytes = UnreadChanges.weigh(changes);
        if (unread.hasRoom(watch.unreadBytes.get(), bytes)) {
            // The watch moves on only once its listener has the changes, which a full heap can prevent.
            Schema names = watch.names != null
                    ? watch.names
                    : Objects.requireNonNull(watch.connection).schema();
            watch.listener.onChanges(changes, names, () -> addUnread(watch, -bytes));
            watch.after = changes.through();
            watch.toldOfLoss = false;
            addUnread(watch, bytes);
        } else {
            watch.declinedBytes = bytes;
            stop(watch);
        }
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

    /** A node learns the last drops before a reset only with the new epoch's schema. Below level 5 that records none. */
    private static boolean mayHaveMissedADrop(Subscription watch, long newEpoch) {
        HistoryId known = Objects.requireNonNull(watch.connection).schema().history();
        return !known.equals(HistoryId.UNKNOWN) && Math.max(known.epoch(), watch.checkedIn) < newEpoch;
    }

    private static boolean hasLostItsTable(Subscription watch) {
        int id = watch.offered.tableId();
        return id != 0 && Objects.requireNonNull(watch.connection).schema().withId(id) == null;
    }

    /** A watch whose table is gone must not be given a later version, from which a new watch would follow the next table. */
    private void skipTo(Subscription watch, Version next, Consumer<Version> tell) {
        if (acceptOfferedTable(watch)) {
            stop(watch);
            watch.gapsInARow = 0;
            tell.accept(next);
            watch.after = next;
            watch.toldOfLoss = true;
            start(watch, timing.now());
        }
    }

    /** Ends the watch and returns false if that is not the table which it is meant for. */
    private boolean acceptOfferedTable(Subscription watch) {
        if (watch.offered.isSuccessor() || watch.offered.differsFrom(watch.target)) {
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
