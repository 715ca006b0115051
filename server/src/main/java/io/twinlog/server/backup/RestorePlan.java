package io.twinlog.server.backup;

import io.twinlog.protocol.Version;
import io.twinlog.server.backup.Timeline.Place;
import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.BackupPosition;
import io.twinlog.server.storage.Folders;
import io.twinlog.server.storage.RestoreSource;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoRecord;
import io.twinlog.transactions.state.StoredTime;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.FileTime;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;

/** The commit that a point stands for, a full backup that leads up to it, and the commits between the two, all checked. */
public final class RestorePlan implements RestoreSource {
    public static final String FULL_SUFFIX = ".backup";

    record Full(Path path, BackupPosition position) {
        Version version() {
            return position.settled().version();
        }

        /** In the order in which they were written. */
        static List<Full> allIn(Path folder) throws IOException {
            Map<Full, FileTime> written = new LinkedHashMap<>();
            for (Path path : Folders.list(folder)) {
                if (path.toString().endsWith(FULL_SUFFIX)) {
                    FileTime time = Files.getLastModifiedTime(path);
                    BackupFile.positionOf(path).ifPresent(position -> written.put(new Full(path, position), time));
                }
            }
            return written.entrySet().stream()
                    .sorted(Map.Entry.comparingByValue())
                    .map(Map.Entry::getKey)
                    .toList();
        }
    }

    private enum Fit {
        LEADS_THERE,
        IS_PAST_IT,
        IS_OF_ANOTHER_HISTORY
    }

    private final Full full;
    private final Stretch stretch;
    private final ChangePosition end;
    private final RestorePoint point;

    private RestorePlan(Full full, Place end, RestorePoint point) {
        this.full = full;
        this.stretch = end.stretch();
        this.end = end.position();
        this.point = point;
    }

    /** Throws, with the reason, unless the folder can give exactly that point. */
    public static RestorePlan of(Path folder, RestorePoint point) throws IOException {
        return of(folder, Full.allIn(folder), point);
    }

    static RestorePlan of(Path folder, List<Full> fulls, RestorePoint point) throws IOException {
        Timeline timeline = new Timeline(Stretch.allOf(filesFor(folder, fulls)));
        return point.equals(RestorePoint.LATEST) ? latest(fulls, timeline) : choose(fulls, timeline, point);
    }

    /** For a running follower, which is about to see any full backup that has just come. */
    static RestorePlan toEndOfChanges(Path folder, List<Full> fulls) throws IOException {
        return choose(fulls, new Timeline(Stretch.allOf(filesFor(folder, fulls))), RestorePoint.LATEST);
    }

    private static List<ChangeFile> filesFor(Path folder, List<Full> fulls) throws IOException {
        List<ChangeFile> files = ChangeFile.allAsCopied(folder);
        if (files.isEmpty() || fulls.isEmpty()) {
            throw new IOException(folder + " is not a whole continuous backup: it has no "
                    + (files.isEmpty() ? "file of changes" : "full backup"));
        }
        checkBelongTogether(fulls, files);
        return files;
    }

    static void checkBelongTogether(List<Full> fulls, List<ChangeFile> files) throws IOException {
        Map<Long, Path> byCluster = new LinkedHashMap<>();
        fulls.forEach(full -> byCluster.put(full.position.clusterId(), full.path));
        files.forEach(file -> byCluster.put(file.clusterId(), file.path()));
        List<Path> examples = List.copyOf(byCluster.values());
        if (examples.size() > 1) {
            throw new IOException(examples.getFirst() + " and " + examples.getLast() + " are of different clusters");
        }
        for (int next = 1; next < files.size(); next++) {
            ChangeFile earlier = files.get(next - 1);
            ChangeFile later = files.get(next);
            if (earlier.times().areKnown()
                    && later.start().version().compareTo(earlier.end().version()) < 0
                    && later.latestMillis() < earlier.latestMillis()) {
                throw new IOException(
                        ("%s is newer than %s, so the numbers have begun again, as in a folder that was emptied."
                                        + " Move the older files of changes to another folder")
                                .formatted(earlier.path(), later.path()));
            }
        }
    }

    /**
     * The end of the changes, unless a full backup has other commits and may be newer. If the disks went back, either may be of
     * the history that was lost, and neither versions nor clocks can tell which.
     */
    private static RestorePlan latest(List<Full> fulls, Timeline timeline) throws IOException {
        ChangeFile last = timeline.find(RestorePoint.LATEST).stretch().last();
        SeenFulls seen = SeenFulls.beside(last);
        Optional<Full> rival = fulls.stream()
                .filter(full -> !seen.contains(full) && !timeline.hasAllOf(full.position))
                .max(Comparator.comparing(Full::version));
        if (rival.isPresent() && rival.get().version().compareTo(last.end().version()) >= 0) {
            throw mayDiffer(rival.get(), last);
        }
        // If files are missing or damaged, that is the likelier cause, and the better refusal.
        RestorePlan plan = choose(fulls, timeline, RestorePoint.LATEST);
        if (rival.isPresent()) {
            throw mayDiffer(rival.get(), last);
        }
        return plan;
    }

    private static IOException mayDiffer(Full full, ChangeFile last) {
        return new IOException("""
                %1$s has commits that the files of changes lack, so they may be of different histories. \
                For the full backup, which ends at %2$s, give --from %1$s. \
                For the changes, which end at %3$s, add --until %4$s, or take the full backup out of the folder""".formatted(
                full.path,
                Timeline.describe(full.version(), full.position.settled().timeMillis()),
                Timeline.describe(last.end().version(), last.end().timeMillis()),
                last.end().version()));
    }

    private static RestorePlan choose(List<Full> fulls, Timeline timeline, RestorePoint point) throws IOException {
        Place end = timeline.find(point);
        List<Full> oldestFirst =
                fulls.stream().sorted(Comparator.comparing(Full::version)).toList();
        List<Full> inStretch = oldestFirst.stream()
                .filter(full -> end.stretch().covers(full.version()))
                .toList();
        IOException refusal = null;
        for (Full full : byPreference(inStretch, end.position().version())) {
            RestorePlan plan = new RestorePlan(full, end, point);
            try {
                Fit fit = plan.mayBeOfAnother(timeline) ? Fit.IS_OF_ANOTHER_HISTORY : plan.walk(_ -> {}, _ -> {});
                if (fit == Fit.LEADS_THERE) {
                    return plan;
                } else if (fit == Fit.IS_OF_ANOTHER_HISTORY && refusal == null) {
                    refusal = plan.ofAnotherHistory();
                }
            } catch (IOException damage) {
                refusal = damage;
            }
        }
        int number = timeline.stretches().indexOf(end.stretch());
        if (refusal != null) {
            throw refusal;
        } else if (number > 0) {
            throw timeline.endsBefore(timeline.stretches().get(number - 1), point);
        } else if (oldestFirst
                        .getFirst()
                        .version()
                        .compareTo(end.stretch().start().version())
                < 0) {
            throw new IOException("the changes that follow " + oldestFirst.getFirst().path + " are missing");
        }
        throw Timeline.beforeOldest(point, oldestFirst.getFirst().position.settled());
    }

    /**
     * The newest comes first. Those that cannot prove which unsettled commits they hold come last, and of these the oldest
     * first, since the follower began from that.
     */
    private static List<Full> byPreference(List<Full> oldestFirst, Version end) {
        List<Full> early = oldestFirst.stream()
                .filter(full -> full.version().compareTo(end) <= 0)
                .toList();
        return Stream.concat(
                        early.reversed().stream().filter(full -> full.position.namesItsUnsettled()),
                        early.stream().filter(full -> !full.position.namesItsUnsettled()))
                .toList();
    }

    /** The version and the time of the last commit that the restore gives. */
    public String describeEnd() {
        return Timeline.describe(end.version(), end.timeMillis());
    }

    @Override
    public Path fullBackup() {
        return full.path;
    }

    /**
     * A version between two commits has no time of its own, and counts as just before the second. Wall clocks may have jumped,
     * so they only place a time between those two.
     */
    @Override
    public long expiryMillis() throws IOException {
        if (end.expiryMillis() == 0 || end.version().equals(point.version())) {
            return end.expiryMillis();
        }
        long quietMillis = unchangedUntilMillis() - end.expiryMillis();
        return end.expiryMillis() + Math.max(0, Math.min(quietMillis, point.millis() - end.timeMillis()));
    }

    /** The last time at which the tables are known to have been as the restore gives them, by the clock that expires rows. */
    private long unchangedUntilMillis() throws IOException {
        try (Stretch.Cursor cursor = stretch.readFromBefore(end.version())) {
            return end.version().compareTo(stretch.last().end().version()) < 0
                            && cursor.skipTo(end)
                            && cursor.next() != null
                    ? cursor.position().expiryMillis()
                    : Math.max(stretch.last().expiryMillis(), full.position.expiryMillis());
        }
    }

    /** The cluster's time can stand still through a reset, so those of an earlier epoch or another history may be ahead. */
    @Override
    public List<StoredTime.Witness> witnesses() throws IOException {
        ClockFile clock = ClockFile.in(stretch.last().path().resolveSibling("")).orElse(null);
        return clock != null
                        && clock.epoch() >= end.version().epoch()
                        && clock.fileNumber() >= stretch.files().getFirst().number()
                        && clock.fileNumber() <= stretch.last().number()
                ? clock.time().witnesses()
                : List.of();
    }

    @Override
    public void forEachCommit(Visitor visitor) throws IOException {
        if (walk(_ -> {}, visitor) == Fit.IS_OF_ANOTHER_HISTORY) {
            throw ofAnotherHistory();
        }
    }

    @Override
    public List<RedoRecord> presumedCommits() throws IOException {
        List<RedoRecord> held = new ArrayList<>();
        if (!full.position.namesItsUnsettled()) {
            var _ = walk(held::add, _ -> {});
        }
        // If it reaches past the end, nothing is added to it.
        return held.size() == full.position.unsettledCommits() ? held : List.of();
    }

    /**
     * For the commits that a full backup only counts. Histories part at a reset, so nothing shows which it has after one. Nor is
     * it trusted where the folder's histories part, unless the follower began this one from it.
     */
    private boolean mayBeOfAnother(Timeline timeline) throws IOException {
        BackupPosition position = full.position;
        if (position.namesItsUnsettled()) {
            return false;
        }
        Optional<ChangePosition> own = stretch.placeAfter(position.settled(), position.unsettledCommits());
        if (own.isPresent() && own.get().version().epoch() != full.version().epoch()) {
            return true;
        } else if (stretch.start().equals(position.settled())) {
            return false;
        }
        for (Stretch other : timeline.stretches()) {
            if (other.contains(position.settled())
                    && !other.placeAfter(position.settled(), position.unsettledCommits())
                            .equals(own)) {
                return true;
            }
        }
        return false;
    }

    /** Visits the commits up to the end that the full backup holds unsettled, and then those that it lacks. */
    private Fit walk(Visitor unsettled, Visitor visitor) throws IOException {
        BackupPosition position = full.position;
        int held = 0;
        if (!position.settled().equals(end)) {
            try (Stretch.Cursor cursor = stretch.readFromBefore(full.version())) {
                if (!cursor.skipTo(position.settled())) {
                    return Fit.IS_OF_ANOTHER_HISTORY;
                }
                while (!cursor.position().equals(end)) {
                    RedoRecord record = cursor.next();
                    if (record == null) {
                        return Fit.IS_OF_ANOTHER_HISTORY;
                    } else if (held == position.unsettledCommits()) {
                        visitor.visit(record);
                    } else if (position.mayHold(held++, record.commit())) {
                        unsettled.visit(record);
                    } else {
                        return Fit.IS_OF_ANOTHER_HISTORY;
                    }
                }
            }
        }
        return held == position.unsettledCommits() ? Fit.LEADS_THERE : Fit.IS_PAST_IT;
    }

    private IOException ofAnotherHistory() {
        return new IOException("%s and %s %s of different histories. The first can be restored by itself"
                .formatted(full.path, stretch.last().path(), full.position.namesItsUnsettled() ? "are" : "may be"));
    }
}
