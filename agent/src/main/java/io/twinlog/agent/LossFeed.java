package io.twinlog.agent;

import io.twinlog.broker.Broker;
import io.twinlog.broker.Checkpoint;
import io.twinlog.broker.SiteSwitches;
import io.twinlog.broker.policy.Subject;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/**
 * Gathers {@link Losses} from the watches on the users and the policies. It begins at the broker's {@link Checkpoint}, so it also
 * gives those of the time in which the agent was down. One thread takes them, and any may ask {@link #enforcedFor}.
 */
final class LossFeed {
    private static final long SAVE_PERIOD_NANOS = TimeUnit.MINUTES.toNanos(1);

    /** That of one pair of watches. */
    private static final class Progress {
        final Map<String, Version> through = new HashMap<>();
        boolean hasEnded;
    }

    /** How far a table's watch had got at the old site, when a switch brought it a gap. */
    private record Departure(String table, Version through) {}

    final RabbitMqLogins logins = new RabbitMqLogins(this::gathering);

    private final Broker broker;
    private final Checkpoint checkpoint;
    private final UndoneRights undone;
    private final List<Watch> watches = new ArrayList<>();
    private long savedAtNanos;

    // The rest is guarded by this object.
    private Progress progress = new Progress();

    private final List<Departure> unchecked = new ArrayList<>();
    private Losses gathering = new Losses();
    private Losses taken = new Losses();
    private @Nullable Version takenThrough;

    LossFeed(Broker broker, UndoneRights undone) {
        this.undone = undone;
        this.broker = broker;
        this.checkpoint = new Checkpoint(broker);
        taken.enforced.complete(true);
    }

    /** Completes once no connection of this user is due to be closed, so that a new one is not closed with them. */
    synchronized CompletableFuture<?> enforcedFor(String user) {
        return gathering.mayConcern(user)
                ? gathering.enforced
                : taken.mayConcern(user) ? taken.enforced : CompletableFuture.completedFuture(true);
    }

    /** For a loss that no single change shows. */
    synchronized void noteNarrowed(Subject subject) {
        gathering.noteNarrowed(subject);
    }

    /** For permissions that another copy of the policies has shown. Completes once they are enforced. */
    synchronized CompletableFuture<?> noteDollarRules(Set<String> rules) {
        gathering.noteDollarRules(rules);
        return gathering.enforced;
    }

    private synchronized Losses gathering() {
        return gathering;
    }

    /** Gives the same ones until they are {@link Losses#enforced}. */
    Losses take() {
        follow();
        checkDepartures();
        Consumer<Losses> ofASwitch = undone.isDueAt(through()) ? undone.judge() : _ -> {};
        synchronized (this) {
            ofASwitch.accept(gathering);
            undone.onProgress(through());
            if (taken.enforced.isDone()) {
                logins.close(gathering);
                taken = gathering;
                gathering = new Losses();
                // The checkpoint must not pass a switch that has yet to be judged.
                takenThrough = undone.isDueAt(through()) || !unchecked.isEmpty() ? null : through();
            }
            return taken;
        }
    }

    private void checkDepartures() {
        List<Departure> due;
        synchronized (this) {
            due = List.copyOf(unchecked);
        }
        boolean hasMissed = due.stream().anyMatch(this::missedChanges);
        synchronized (this) {
            unchecked.removeAll(due);
            if (hasMissed) {
                gathering.noteGap();
            }
        }
    }

    /** A stream gets the same one gap whether or not it has missed changes. A watch that polls the log gets a second if it has. */
    private boolean missedChanges(Departure left) {
        CompletableFuture<Boolean> answer = new CompletableFuture<>();
        try (Watch _ = broker.db().watch(List.of(left.table), left.through, event -> {
            if (!SiteSwitches.isOnlyOfASwitch(event, left.through)) {
                answer.complete(!(event instanceof WatchEvent.Changes));
            }
        })) {
            return answer.orTimeout(broker.db().timeout().toNanos(), TimeUnit.NANOSECONDS)
                    .join();
        }
    }

    private synchronized Version through() {
        return Collections.min(progress.through.values());
    }

    /** Moves the checkpoint past the losses that were taken last. It does not wait, since an older one only closes them again. */
    void noteEnforced() {
        Version version;
        synchronized (this) {
            version = takenThrough;
            if (version == null || (taken.isEmpty() && System.nanoTime() - savedAtNanos < SAVE_PERIOD_NANOS)) {
                return;
            }
        }
        savedAtNanos = System.nanoTime();
        var _ = checkpoint.save(version);
    }

    private void follow() {
        Progress reached = new Progress();
        boolean missesChanges;
        synchronized (this) {
            if (watches.size() == 2 && !progress.hasEnded) {
                return;
            }
            missesChanges = progress.hasEnded;
        }
        stop();
        broker.readyToResume().join();
        Version after = missesChanges ? null : checkpoint.load().join().orElse(null);
        Version now = broker.db().reads().version();
        Version start = after == null ? now : after;
        synchronized (this) {
            undone.onNewFeed(start, now);
            List.of(broker.tableOfUsers(), broker.tableOfPolicies())
                    .forEach(table -> reached.through.put(table, start));
            progress = reached;
            unchecked.clear();
            takenThrough = null;
            if (after == null) {
                gathering.noteGap();
            }
        }
        watch(broker.tableOfUsers(), start, reached, Losses::noteUser);
        watch(broker.tableOfPolicies(), start, reached, Losses::notePolicy);
    }

    private void watch(String table, Version after, Progress reached, BiConsumer<Losses, WatchEvent.Change> note) {
        Twinlog db = broker.db();
        Watch watch = db.watch(table, List.of(), after, event -> {
            synchronized (this) {
                if (event instanceof WatchEvent.Changes batch) {
                    for (WatchEvent.Change change : batch.changes()) {
                        note.accept(gathering, change);
                        undone.onChange(change, note);
                    }
                    reached.through.put(table, batch.through());
                } else if (event instanceof WatchEvent.Gap gap) {
                    Version through = Objects.requireNonNull(reached.through.get(table));
                    if (Generations.isSwitch(through, gap.resumesAfter())) {
                        unchecked.add(new Departure(table, through));
                        undone.onSwitch(through);
                    } else {
                        gathering.noteGap();
                    }
                    reached.through.put(table, gap.resumesAfter());
                } else if (event instanceof WatchEvent.Ended) {
                    reached.hasEnded = true;
                }
            }
        });
        watches.add(watch);
    }

    private void stop() {
        watches.forEach(Watch::close);
        watches.clear();
    }
}
