package io.twinlog.cli.crowd;

import io.twinlog.client.TwinlogException;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ConcurrentSkipListMap;
import java.util.concurrent.TimeUnit;
import java.util.stream.Stream;

/** Callers that come and go. The seed decides what each does and at what size, but not how their timings fall. */
final class Crowd implements AutoCloseable {
    static final String DONE = "done";

    private static final List<Act> ACTS = Stream.concat(LegalActs.ALL.stream(), RudeActs.ALL.stream())
            .filter(act -> act.name().matches(System.getProperty("crowd.acts", ".*")))
            .toList();
    private static final int LONGEST_VISIT_MS = 6_000;
    private static final int FASHION_SECONDS = 20;

    private final Venue venue;
    private final List<String> tokens;
    private final long seed;
    private final long startNanos = System.nanoTime();
    private final List<Thread> threads = new ArrayList<>();
    private final Map<String, Map<String, Integer>> outcomes = new ConcurrentSkipListMap<>();
    private final Map<Integer, Visit> visits = new ConcurrentHashMap<>();
    private volatile boolean closed;

    Crowd(Venue venue, List<String> tokens, int callers, long seed) {
        this.venue = venue;
        this.tokens = tokens;
        this.seed = seed;
        SplittableRandom dice = new SplittableRandom(seed);
        for (int number = 0; number < callers; number++) {
            int seat = number;
            SplittableRandom own = dice.split();
            threads.add(Thread.ofPlatform().daemon().start(() -> visitAgainAndAgain(seat, own)));
        }
    }

    /** How often each act has ended in each way. */
    Map<String, Map<String, Integer>> outcomes() {
        return outcomes;
    }

    /** The callers begin with one act each. Later, half of the visits are for the act that is in fashion. */
    private void visitAgainAndAgain(int seat, SplittableRandom dice) {
        for (Act act = ACTS.get(seat % ACTS.size()); !closed; ) {
            visit(act, new Visit(venue, tokens, seat, dice.nextLong()));
            long period = TimeUnit.NANOSECONDS.toSeconds(System.nanoTime() - startNanos) / FASHION_SECONDS;
            SplittableRandom chooser = dice.nextBoolean() ? dice : new SplittableRandom(31 * seed + period);
            act = ACTS.get(chooser.nextInt(ACTS.size()));
        }
    }

    private void visit(Act act, Visit visit) {
        CompletableFuture<Void> end = CompletableFuture.runAsync(
                visit::hangUp,
                CompletableFuture.delayedExecutor(
                        visit.dice.nextInt(LONGEST_VISIT_MS / 3, LONGEST_VISIT_MS),
                        TimeUnit.MILLISECONDS,
                        Thread::startVirtualThread));
        visits.put(visit.seat, visit);
        try (visit) {
            while (!end.isDone() && !closed) {
                outcomes.computeIfAbsent(act.name(), _ -> new ConcurrentSkipListMap<>())
                        .merge(outcomeOf(act, visit), 1, Integer::sum);
                Visit.pause(RudeActs.ALL.contains(act) ? 200 : 20);
            }
        }
    }

    private static String outcomeOf(Act act, Visit visit) {
        try {
            act.body().run(visit);
            return DONE;
        } catch (IOException e) {
            return String.valueOf(e.getMessage()).startsWith("HTTP") ? e.getMessage() : "cut off";
        } catch (RuntimeException e) {
            return TwinlogException.unwrap(e) instanceof TwinlogException failure
                    ? failure.code().label()
                    : e.toString();
        }
    }

    /** Returns once every caller has gone. On a slow machine one act, such as filling the tables, can take minutes. */
    @Override
    public void close() throws InterruptedException {
        closed = true;
        for (Thread thread : threads) {
            while (!thread.join(Duration.ofMillis(500))) {
                visits.values().forEach(Visit::close);
            }
        }
    }
}
