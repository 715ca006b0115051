package io.twinlog.faults.recorders;

import io.twinlog.checker.features.CounterChecker;
import io.twinlog.checker.features.Increment.Table;
import io.twinlog.checker.history.Stamp;
import io.twinlog.faults.stage.Programs;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.Version;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.function.IntFunction;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Stream;

/** Keeps a continuous backup, ends and restarts its process now and then, and at last restores tables from it. */
final class BackupRecorder implements Recorder {
    private static final Pattern OFFER = Pattern.compile("until (\\S+) to leave them out, or until (\\S+) to have");
    private static final int RANDOM_POINTS = 3;
    private static final int POINTS_AT_RESETS = 4;
    /** In commits of the counters, of which there are about a hundred a second. */
    private static final int NEAR_AN_ERA = 6_000;

    private final Context context;
    private final Counters counters;
    private final Path folder;
    private final Version covered;
    private final List<String> problems = new ArrayList<>();
    private Process follower;
    private int restarts;
    private int restored;

    BackupRecorder(Context context, Counters counters) {
        this.context = context;
        this.counters = counters;
        folder = context.operator().file("backups");
        context.operator().addCredential("backup", "backup:*");
        follower = follow();
        context.stage().await(() -> Files.exists(folder.resolve("00000001.changes")), "the backup did not begin");
        covered = context.operator().root().reads().version();
        context.loops().repeat(40_000, this::restart);
    }

    private Process follow() {
        return context.operator().start("backup", "backup", "--follow", "--to=" + folder);
    }

    private void restart() {
        if (!follower.isAlive()) {
            problems.add("the backup exited by itself with " + follower.exitValue());
        }
        context.end(follower);
        context.loops().pause(5_000);
        follower = follow();
        restarts++;
    }

    @Override
    public Judgement judge() {
        restart();
        CounterChecker checker = new CounterChecker(counters.acknowledged());
        List<Version> commits = List.copyOf(counters.diskCommits().tailSet(covered));
        if (!Waiting.until(() -> restore(commits.getLast(), checker).code() == 0, Loops.PATIENCE)) {
            problems.add("the backup never reached " + commits.getLast());
        }
        int refused = 0;
        for (int point : points(commits)) {
            Programs.Exit exit = restore(commits.get(point), checker);
            if (isRightRefusal(exit.output(), commits, point, checker)) {
                refused++;
                restoreWhatItOffers(exit.output(), commits, point, checker);
            } else if (exit.code() != 0) {
                problems.add("a restore to " + commits.get(point) + " failed: " + exit.output());
            }
        }
        return new Judgement(
                "%d restarts, %d points restored, %d rightly refused".formatted(restarts, restored, refused), problems);
    }

    /** A reset may cost only its own last moment, so the points on either side must be exact. */
    private void restoreWhatItOffers(String refusal, List<Version> commits, int point, CounterChecker checker) {
        Matcher offer = OFFER.matcher(refusal);
        for (String version : offer.find() ? List.of(offer.group(1), offer.group(2)) : List.<String>of()) {
            Programs.Exit exit = restore(Version.parse(version), checker);
            if (exit.code() != 0
                    && (OFFER.matcher(exit.output()).find()
                            || !isRightRefusal(exit.output(), commits, point, checker))) {
                problems.add("a restore to " + version + ", which a refusal had offered, failed: " + exit.output());
            }
        }
    }

    /** Places in the list: some just before and after resets, and some anywhere. */
    private List<Integer> points(List<Version> commits) {
        List<Integer> atResets = new ArrayList<>();
        for (int i = 1; i < commits.size(); i++) {
            if (commits.get(i - 1).epoch() < commits.get(i).epoch()) {
                atResets.addAll(List.of(i - 1, i));
            }
        }
        Collections.shuffle(atResets, context.random());
        return Stream.concat(
                        atResets.stream().limit(POINTS_AT_RESETS),
                        context.random().ints(RANDOM_POINTS, 0, commits.size()).boxed())
                .toList();
    }

    /** A reset can hide the order of the last commits before it, and a backup has a gap around a new era. */
    private static boolean isRightRefusal(String message, List<Version> commits, int point, CounterChecker checker) {
        IntFunction<Stamp> near =
                offset -> Counters.stamp(commits.get(Math.clamp((long) point + offset, 0, commits.size() - 1)));
        return (message.contains("a reset has left it unknown") && checker.isJustBeforeAReset(near.apply(0)))
                || (message.contains("the backup has a gap")
                        && CounterChecker.areOfDifferentEras(near.apply(-NEAR_AN_ERA), near.apply(NEAR_AN_ERA)));
    }

    private Programs.Exit restore(Version point, CounterChecker checker) {
        Table table = context.anyOf(Counters.ON_DISK);
        String copy = "restored_" + restored;
        Programs.Exit exit = context.operator()
                .run(
                        "restore",
                        "--from=" + folder,
                        "--until=" + point,
                        "--table=" + Counters.name(table),
                        "--as=" + copy);
        if (exit.code() == 0) {
            restored++;
            Map<Long, Long> counts = Counters.read(context.operator().root(), copy);
            problems.addAll(checker.checkRestored(table, Counters.stamp(point), counts));
        }
        return exit;
    }
}
