package io.twinlog.faults.recorders;

import io.twinlog.faults.report.Chronicle;
import io.twinlog.faults.report.Chronicle.Result.State;
import io.twinlog.faults.stage.Stage;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Random;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;

/** The recorders of a run. In a cluster with credentials, each has only the rights that it needs. */
public final class Recorders implements AutoCloseable {
    public enum Kind {
        WATCHES,
        MIRRORS,
        KEYS,
        BACKUPS,
        AGENTS,
        CREDENTIALS;

        @Override
        public String toString() {
            return name().toLowerCase(Locale.ROOT);
        }
    }

    private static final int MOST_EXAMPLES = 5;

    private final Context context;
    private final Map<Kind, Recorder> recorders = new EnumMap<>(Kind.class);
    private @Nullable Counters counters;

    public Recorders(Stage stage, long seed) {
        Random random = new Random(seed);
        context = new Context(stage, new Operator(stage), new Loops(stage.chronicle(), random), random);
    }

    public void start(Set<Kind> kinds) {
        for (Kind kind : kinds) {
            recorders.put(
                    kind,
                    switch (kind) {
                        case WATCHES -> new WatchRecorder(context, counters());
                        case MIRRORS -> new MirrorRecorder(context, counters());
                        case KEYS -> new KeyRecorder(context);
                        case BACKUPS -> new BackupRecorder(context, counters());
                        case AGENTS -> new AgentRecorder(context);
                        case CREDENTIALS -> new AccessRecorder(context);
                    });
        }
        context.loops().repeat(1_000, context.operator()::tendCredentials);
    }

    private Counters counters() {
        if (counters == null) {
            counters = new Counters(context);
        }
        return counters;
    }

    /** For a cluster that is whole again after a scenario. */
    public void settle() {
        recorders.values().forEach(Recorder::settle);
    }

    /** Adds a result for each recorder to the chronicle. The cluster must be whole. */
    public void finish() {
        Chronicle chronicle = context.stage().chronicle();
        context.loops().stop();
        context.loops().join();
        recorders.forEach((kind, recorder) -> {
            double start = chronicle.now();
            Recorder.Judgement judgement = recorder.judge();
            List<String> problems = judgement.problems();
            String examples = examplesOf(problems);
            chronicle.result(
                    kind.toString(),
                    start,
                    problems.isEmpty() ? State.PASSED : State.FAILED,
                    "%s; %,d anomalies%s".formatted(judgement.summary(), problems.size(), examples));
        });
    }

    /** Some of each kind, which is what stands before the colon, so that a common one hides no other. */
    private static String examplesOf(List<String> problems) {
        return problems.stream()
                .collect(Collectors.groupingBy(
                        problem -> problem.split(":", 2)[0], LinkedHashMap::new, Collectors.toList()))
                .values()
                .stream()
                .limit(MOST_EXAMPLES)
                .flatMap(kind -> kind.stream().limit(MOST_EXAMPLES))
                .map("\n"::concat)
                .collect(Collectors.joining());
    }

    @Override
    public void close() {
        context.loops().stop();
        context.operator().close();
    }
}
