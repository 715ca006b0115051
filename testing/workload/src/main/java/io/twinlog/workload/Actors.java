package io.twinlog.workload;

import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Transaction.Style;
import io.twinlog.client.Twinlog;
import io.twinlog.workload.WorkloadSettings.Feature;
import java.time.Duration;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;

/** The actors, each of which runs one random transaction after another. */
final class Actors {
    /** A read that is aimed at one node must not hold its actor for long when that node is frozen. */
    private static final Duration ONE_NODE_TIMEOUT = Duration.ofSeconds(1);

    private static final int BUCKETS_PER_SWEEP_STEP = 50;
    private static final int SWEEP_TRIES = 20;

    private final Context context;
    private final ListTables tables;
    private final Planner planner;
    private final AtomicLong committed = new AtomicLong();
    private final Map<Space, Stamp> lastAppends = new EnumMap<>(Space.class);
    private int busy;

    Actors(Context context, ListTables tables) {
        this.context = context;
        this.tables = tables;
        this.planner = new Planner(context);
    }

    void start() {
        for (int actor = 0; actor < context.settings.actors(); actor++) {
            busy++;
            rest(actor);
        }
    }

    boolean idle() {
        return busy == 0;
    }

    long committed() {
        return committed.get();
    }

    Stamp lastAppend(Space space) {
        return lastAppends.getOrDefault(space, new Stamp(0, 0));
    }

    private void rest(int actor) {
        context.afterAbout(context.settings.meanPause(), () -> {
            if (context.stopping) {
                busy--;
            } else {
                act(actor, transaction -> {
                    note(transaction);
                    rest(actor);
                });
            }
        });
    }

    private void act(int actor, Consumer<Transaction> then) {
        if (context.settings.has(Feature.INTERACTIVE) && context.oneIn(4)) {
            new Interactive(context, tables, planner.plan(true), actor).send(then);
            return;
        }
        boolean local = context.settings.has(Feature.LOCAL_READS) && context.oneIn(3);
        Style style = !local ? Style.ONE_SHOT : context.oneIn(3) ? Style.STALE_READ : Style.READ;
        List<Intent> intents = planner.plan(!local);
        OneShot transaction = new OneShot(context, tables, intents);
        Key guard = planner.anyKey();
        if (style != Style.STALE_READ && context.oneIn(5) && !Planner.writes(intents, guard)) {
            transaction.guardBy(guard);
        }
        Twinlog client = context.client(actor);
        List<String> seats = client.seats();
        if (local && !seats.isEmpty() && context.oneIn(2)) {
            client = client.onNode(seats.get(context.random.nextInt(seats.size())))
                    .withTimeout(ONE_NODE_TIMEOUT);
        }
        transaction.send(actor, client, style, then);
    }

    private void note(Transaction transaction) {
        context.history.add(transaction);
        Stamp stamp = transaction.call().stamp();
        if (!transaction.call().committed() || !stamp.exact()) {
            return;
        }
        boolean appended = false;
        for (Operation operation : transaction.operations()) {
            if (operation instanceof Operation.Append append) {
                appended = true;
                lastAppends.merge(append.key().space(), stamp, (a, b) -> a.compareTo(b) > 0 ? a : b);
            }
        }
        committed.addAndGet(appended ? 1 : 0);
    }

    /** Reads every row through the lock manager, and from each node's own copy, so that no damage goes unseen. */
    void startSweep() {
        Twinlog client = context.client(0);
        busy++;
        sweep(client, Style.ONE_SHOT, 0, SWEEP_TRIES);
        for (String seat : context.settings.has(Feature.LOCAL_READS) ? client.seats() : List.<String>of()) {
            busy++;
            sweep(client.onNode(seat).withTimeout(ONE_NODE_TIMEOUT), Style.STALE_READ, 0, SWEEP_TRIES);
        }
    }

    private void sweep(Twinlog client, Style style, int from, int tries) {
        // A node may be down for good. The cluster may not.
        if (tries == 0 && style == Style.ONE_SHOT) {
            context.problem("the healed cluster refused the last read " + SWEEP_TRIES + " times");
        }
        if (from >= planner.buckets() || tries == 0) {
            busy--;
            return;
        }
        int to = Math.min(from + BUCKETS_PER_SWEEP_STEP, planner.buckets());
        List<Intent> ranges = new ArrayList<>();
        for (int bucket = from; bucket < to; bucket++) {
            for (Space space : Space.values()) {
                ranges.add(new Intent.Range(space, bucket, 0, ListTables.SLOTS));
            }
        }
        new OneShot(context, tables, ranges).send(0, client, style, read -> {
            note(read);
            if (read.call().committed()) {
                sweep(client, style, to, tries);
            } else {
                context.afterAbout(Duration.ofMillis(50), () -> sweep(client, style, from, tries - 1));
            }
        });
    }
}
