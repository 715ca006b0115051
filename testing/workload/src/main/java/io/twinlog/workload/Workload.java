package io.twinlog.workload;

import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Space;
import io.twinlog.client.Tables;
import io.twinlog.client.Twinlog;
import io.twinlog.workload.WorkloadSettings.Feature;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;

/**
 * Keeps a cluster busy, and records every call. It never blocks and runs only on the scheduler's thread, so under a
 * simulated clock and network the seed decides everything. Any thread may call its methods.
 */
public final class Workload {
    private final Context context;
    private final ListTables tables;
    private final Actors actors;
    private final LeaseUsers leaseUsers;
    private final List<Watcher> watchers = new ArrayList<>();

    public Workload(List<Twinlog> clients, Scheduler scheduler, History history, WorkloadSettings settings, long seed) {
        context = new Context(clients, scheduler, history, settings, seed);
        tables = new ListTables(settings.tablePrefix());
        actors = new Actors(context, tables);
        leaseUsers = new LeaseUsers(context);
    }

    /** Creates the tables, however long that takes, and then begins. Indexes are built while it runs. */
    public void start(Runnable running) {
        Tables schema = context.client(0).tables();
        Deque<Supplier<CompletableFuture<?>>> changes = new ArrayDeque<>();
        for (Space space : Space.values()) {
            changes.add(() -> schema.createAsync(tables.definition(space)));
            if (context.settings.has(Feature.INDEXES)) {
                changes.add(() -> schema.startIndexAsync(tables.name(space), ListTables.BY_TAG));
            }
        }
        if (context.settings.has(Feature.LEASES)) {
            changes.add(() -> schema.createAsync(leaseUsers.definition()));
        }
        context.soon(() -> change(changes, running));
    }

    private void change(Deque<Supplier<CompletableFuture<?>>> changes, Runnable running) {
        Supplier<CompletableFuture<?>> change = changes.poll();
        if (change != null) {
            context.insist(() -> change.get().thenApply(_ -> true), _ -> change(changes, running));
            return;
        }
        if (context.settings.has(Feature.WATCHES)) {
            for (Space space : Space.values()) {
                watchers.add(new Watcher(context, space));
                watchers.getLast().start(tables);
            }
        }
        if (context.settings.has(Feature.LEASES)) {
            leaseUsers.start();
        }
        actors.start();
        running.run();
    }

    /** How many transactions that append have been acknowledged. */
    public long committed() {
        return actors.committed();
    }

    /** What went wrong that is not in the history: errors that no fault explains, and waits that never ended. */
    public List<String> problems() {
        return context.problems();
    }

    /** For a cluster that has been healed: waits for open calls, reads everything once more, and lets leases lapse. */
    public void finish(Runnable done) {
        context.soon(() -> {
            context.stopping = true;
            context.await(this::idle, "calls outlived their deadlines", () -> readEverything(done));
        });
    }

    private boolean idle() {
        return actors.idle() && leaseUsers.idle();
    }

    private void readEverything(Runnable done) {
        actors.startSweep();
        if (context.settings.has(Feature.LEASES)) {
            leaseUsers.startSettling();
        }
        context.await(this::idle, "the last reads did not end", () -> closeWatches(done));
    }

    private void closeWatches(Runnable done) {
        context.await(
                () -> watchers.stream().allMatch(watcher -> watcher.hasReached(actors.lastAppend(watcher.space()))),
                "a watch never delivered the last change",
                () -> {
                    watchers.forEach(Watcher::close);
                    done.run();
                });
    }
}
