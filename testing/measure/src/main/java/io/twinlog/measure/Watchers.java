package io.twinlog.measure;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;

import io.twinlog.bench.load.Figures;
import io.twinlog.bench.load.Names;
import io.twinlog.bench.trial.Trial;
import io.twinlog.client.Arguments;
import io.twinlog.client.Mirror;
import io.twinlog.client.Prepared;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Version;
import java.time.Duration;
import java.util.Comparator;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.concurrent.atomic.AtomicReference;
import java.util.stream.IntStream;

/** Watches and mirrors that fall behind, while the wave runs. */
final class Watchers {
    private static final Duration MARGIN = Duration.ofSeconds(1);
    private static final Duration PAUSE = Duration.ofSeconds(6);
    private static final int DELETES_PER_CALL = 500;

    private Watchers() {}

    /** A watcher of the wave's client IDs stops reading for a while. */
    static Figures pauseWatch(Trial trial) {
        String table = trial.waveTable("clients");
        return trial.during(MARGIN, () -> {
            AtomicBoolean paused = new AtomicBoolean();
            AtomicInteger gaps = new AtomicInteger();
            AtomicReference<Version> through = new AtomicReference<>(Version.ZERO);
            try (Twinlog db = trial.client().connect();
                    Watch _ = db.watch(table, event -> {
                        if (!paused.getAndSet(true)) {
                            Waiting.sleep(PAUSE);
                        }
                        if (event instanceof WatchEvent.Changes changes) {
                            through.set(changes.through());
                        } else if (event instanceof WatchEvent.Gap) {
                            gaps.incrementAndGet();
                        }
                    })) {
                Waiting.sleep(PAUSE);
                long resumed = System.nanoTime();
                Version then = db.reads().scan(Scan.of(table).limit(1)).version();
                trial.noteMillis(
                        "caughtUpMs",
                        resumed,
                        trial.await(
                                "the watch",
                                () -> Objects.requireNonNull(through.get()).compareTo(then) >= 0));
                trial.note("watchGaps", gaps.get());
            }
        });
    }

    /** A mirror lists a table with half as many rows as there are devices, and then half of those are deleted at once. */
    static Figures burstUnderMirror(Trial trial) {
        int calls = Math.ceilDiv(trial.options.devices, 4 * DELETES_PER_CALL);
        int kept = calls * DELETES_PER_CALL;
        try (Twinlog db = trial.client().connect();
                Twinlog reader = trial.client().connect()) {
            new PlainTable(trial, db).fill(0, 2 * kept);
            return trial.during(MARGIN, () -> {
                long start = System.nanoTime();
                try (Mirror mirror = reader.mirror(PlainTable.NAME)) {
                    long listed = System.nanoTime();
                    trial.noteMillis("listedMs", start, listed);
                    Version last = deleteFirstRows(db, calls);
                    long deleted = System.nanoTime();
                    trial.noteMillis("deletedMs", listed, deleted);
                    long caughtUp = trial.await(
                            "the mirror",
                            () -> mirror.isFollowing() && mirror.version().compareTo(last) >= 0);
                    trial.noteMillis("caughtUpMs", deleted, caughtUp);
                    if (mirror.rows().size() != kept
                            || IntStream.range(kept, 2 * kept)
                                    .anyMatch(row -> mirror.get(Names.name(row)).isEmpty())) {
                        trial.workload().wrongAnswers().add("the mirror does not hold the rows that are left");
                    }
                }
            });
        }
    }

    /** Returns the version of the last deletion. */
    private static Version deleteFirstRows(Twinlog db, int calls) {
        Steps steps = new Steps();
        IntStream.range(0, DELETES_PER_CALL)
                .forEach(
                        i -> steps.delete(PlainTable.NAME, with("name", arg(i))).quiet());
        Prepared delete = steps.prepare();
        return IntStream.range(0, calls)
                .mapToObj(call -> {
                    Arguments keys = new Arguments();
                    IntStream.range(0, DELETES_PER_CALL)
                            .forEach(i -> keys.add(Names.name(call * DELETES_PER_CALL + i)));
                    return db.runAsync(delete, keys);
                })
                .toList()
                .stream()
                .map(CompletableFuture::join)
                .map(result -> result.version())
                .max(Comparator.naturalOrder())
                .orElseThrow();
    }
}
