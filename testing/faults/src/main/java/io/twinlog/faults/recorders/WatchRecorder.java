package io.twinlog.faults.recorders;

import io.twinlog.checker.features.CounterChecker;
import io.twinlog.checker.features.Increment;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.features.WatchRecord;
import io.twinlog.checker.history.Stamp;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.NavigableSet;
import java.util.Queue;
import java.util.TreeMap;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * Watches a memory table, a disk table and two disk tables together. Of each, one reader keeps its watch open, one keeps
 * closing and resuming it, and one keeps starting from a version that a writer was told.
 */
final class WatchRecorder implements Recorder {
    private static final List<List<Table>> SUBJECTS =
            List.of(List.of(Table.MEMORY), List.of(Table.DISK), Counters.ON_DISK);

    private final Context context;
    private final Counters counters;
    private final Queue<Reader> readers = new ConcurrentLinkedQueue<>();
    private final List<Reader> lasting = new ArrayList<>();
    private final Queue<String> endings = new ConcurrentLinkedQueue<>();

    WatchRecorder(Context context, Counters counters) {
        this.context = context;
        this.counters = counters;
        context.operator().addCredential("watcher", "read:" + Counters.TABLES);
        for (List<Table> tables : SUBJECTS) {
            Twinlog db = context.operator().connect("watcher");
            Reader staying = new Reader(db, tables, counters.diskCommits().last());
            Reader resuming = new Reader(db, tables, counters.diskCommits().last());
            lasting.addAll(List.of(staying, resuming));
            context.loops().repeat(100, staying::open);
            context.loops().repeat(2_000, () -> {
                resuming.open();
                context.loops().pause(2_000);
                resuming.close();
            });
            context.loops().repeat(100, () -> startInThePast(db, tables));
        }
    }

    /** If a reset comes in the pause, the watch starts at one of the last commits before it. */
    private void startInThePast(Twinlog db, List<Table> tables) {
        NavigableSet<Version> commits = counters.diskCommits();
        Version start = commits.last();
        context.loops().pause(4_000);
        Version latest = commits.last();
        awaitOrStop(() -> commits.higher(latest) != null);
        if (commits.last().epoch() > start.epoch()) {
            start = context.anyOf(commits.headSet(new Version(start.epoch() + 1, 0), false).reversed().stream()
                    .limit(4)
                    .toList());
        }
        Reader reader = new Reader(db, tables, start);
        Version goal = commits.last();
        awaitOrStop(() -> reader.reaches(goal));
        reader.close();
    }

    private void awaitOrStop(BooleanSupplier condition) {
        while (!condition.getAsBoolean() && !context.loops().areStopped()) {
            context.loops().pause(50);
        }
    }

    @Override
    public Judgement judge() {
        List<String> problems = new ArrayList<>();
        Version end = context.operator().root().reads().version();
        lasting.forEach(Reader::open);
        if (!Waiting.until(() -> lasting.stream().allMatch(reader -> reader.reaches(end)), Loops.PATIENCE)) {
            problems.add("a watch never reached " + end + ": " + lasting);
        }
        readers.forEach(Reader::close);
        problems.addAll(endings);
        CounterChecker checker = new CounterChecker(counters.acknowledged());
        Map<String, Integer> heard = new TreeMap<>();
        for (Reader reader : readers) {
            problems.addAll(checker.check(reader.record));
            for (WatchRecord.Event event : reader.record.events()) {
                switch (event) {
                    case WatchRecord.Changes batch ->
                        heard.merge("changes", batch.changes().size(), Integer::sum);
                    case WatchRecord.Resumed _ -> heard.merge("starts", 1, Integer::sum);
                    case WatchRecord.Reset _ -> heard.merge("resets", 1, Integer::sum);
                    case WatchRecord.Gap _ -> heard.merge("gaps in " + reader.record.tables(), 1, Integer::sum);
                }
            }
        }
        return new Judgement(heard.toString(), problems);
    }

    private final class Reader {
        final WatchRecord record;
        private final Twinlog db;
        private volatile Version through;
        private @Nullable Watch watch;
        /** Tells the present watch's events from the last one of a watch that was closed. */
        private int closings;

        Reader(Twinlog db, List<Table> tables, Version after) {
            this.db = db;
            through = after;
            record = new WatchRecord(tables, Counters.stamp(after), new ArrayList<>());
            readers.add(this);
        }

        /** Tries to resume, unless a watch is open. */
        void open() {
            if (watch != null) {
                return;
            }
            close();
            int turn = closings;
            note(through, WatchRecord.Resumed::new);
            Consumer<WatchEvent> listener = event -> hear(turn, event);
            List<String> names = record.tables().stream().map(Counters::name).toList();
            Calls.attempt(() -> watch = names.size() == 1
                    ? db.watch(names.getFirst(), List.of(), through, listener)
                    : db.watch(names, through, listener));
        }

        boolean reaches(Version goal) {
            open();
            return through.compareTo(goal) >= 0;
        }

        synchronized void close() {
            closings++;
            if (watch != null) {
                watch.close();
                watch = null;
            }
        }

        private synchronized void hear(int turn, WatchEvent event) {
            if (turn != closings) {
                return;
            }
            switch (event) {
                case WatchEvent.Changes(var changes, Version end) ->
                    note(
                            end,
                            stamp -> new WatchRecord.Changes(
                                    changes.stream()
                                            .map(WatchRecorder::recorded)
                                            .toList(),
                                    stamp));
                case WatchEvent.Reset(Version start) -> note(start, WatchRecord.Reset::new);
                case WatchEvent.Gap(Version end) -> note(end, WatchRecord.Gap::new);
                case WatchEvent.Ended ended ->
                    endings.add("a watch ended: " + ended.cause().getMessage());
            }
        }

        private void note(Version version, Function<Stamp, WatchRecord.Event> event) {
            record.events().add(event.apply(Counters.stamp(version)));
            through = version;
        }

        @Override
        public String toString() {
            return record.tables() + " at " + through;
        }
    }

    private static WatchRecord.Change recorded(WatchEvent.Change change) {
        return new WatchRecord.Change(
                Counters.count(change.oldRow()),
                new Increment(
                        Counters.counter(change.row()),
                        Counters.count(change.newRow()),
                        Counters.stamp(change.version())));
    }
}
