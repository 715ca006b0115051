package io.twinlog.server.backup;

import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoRecord;
import java.io.IOException;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Predicate;

/**
 * Consecutive files of changes in which versions only grow. A folder has several if all disks were put back to snapshots
 * without the cluster's knowledge, since it then uses versions again.
 */
record History(List<ChangeFile> files) {
    /** The one that has the point. If none has, it is the nearest, and a plan will say what that lacks. */
    static History at(RestorePoint point, List<ChangeFile> files) throws IOException {
        List<History> all = split(files);
        List<History> reaching = all.stream()
                .filter(one -> point.isReachedBy(one.files.getLast()))
                .toList();
        History nearest = reaching.isEmpty() ? all.getLast() : reaching.getFirst();
        if (point.millis() != RestorePoint.LATEST.millis()) {
            int first = files.indexOf(nearest.files.getFirst());
            if (first > 0 && !reaching.isEmpty()) {
                nearest.checkHadBegunBy(point, files.get(first - 1));
            }
            return nearest;
        }
        List<History> covering = reaching.stream()
                .filter(one -> point.includes(one.files.getFirst().start()))
                .toList();
        if (covering.size() > 1) {
            throw new IOException("the cluster's disks went back, so it has passed " + point + " twice. Give a time");
        }
        return covering.isEmpty() ? nearest : covering.getFirst();
    }

    private static List<History> split(List<ChangeFile> files) {
        List<History> all = new ArrayList<>();
        int first = 0;
        for (int next = 1; next <= files.size(); next++) {
            if (next == files.size()
                    || goesBack(files.get(next - 1).end(), files.get(next).start())) {
                all.add(new History(files.subList(first, next)));
                first = next;
            }
        }
        return all;
    }

    private static boolean goesBack(ChangePosition end, ChangePosition start) {
        return !start.equals(end) && start.version().compareTo(end.version()) <= 0;
    }

    /** It may start at a commit from before the snapshots, whose time does not tell when the disks went back. */
    private void checkHadBegunBy(RestorePoint time, ChangeFile givenUp) throws IOException {
        if (!anyMatch(files, at -> at.timeMillis() > givenUp.end().timeMillis() && time.includes(at))) {
            throw new IOException("the backup has a gap after "
                    + RestorePlan.describe(givenUp.through(), givenUp.throughMillis())
                    + ", when the cluster's disks went back, and no commit from there to " + time);
        }
    }

    boolean contains(ChangePosition position) throws IOException {
        return anyMatch(
                files.stream()
                        .filter(file -> file.start().version().compareTo(position.version()) <= 0
                                && file.end().version().compareTo(position.version()) >= 0)
                        .toList(),
                position::equals);
    }

    private static boolean anyMatch(List<ChangeFile> files, Predicate<ChangePosition> wanted) throws IOException {
        for (ChangeFile file : files) {
            if (wanted.test(file.start())) {
                return true;
            }
            try (ChangeFile.Reader reader = new ChangeFile.Reader(file)) {
                for (RedoRecord record = reader.next(); record != null; record = reader.next()) {
                    if (wanted.test(record.commit().position())) {
                        return true;
                    }
                }
            }
        }
        return false;
    }
}
