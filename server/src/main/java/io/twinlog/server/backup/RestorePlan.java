package io.twinlog.server.backup;

import io.twinlog.protocol.Version;
import io.twinlog.server.storage.BackupFile;
import io.twinlog.server.storage.BackupPosition;
import io.twinlog.server.storage.Folders;
import io.twinlog.server.storage.RestoreSource;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoRecord;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;

/** The newest full backup in a folder that is not past a point, and the commits from there to the point, all checked. */
public final class RestorePlan implements RestoreSource {
    public static final String FULL_SUFFIX = ".backup";

    record Full(Path path, BackupPosition position) {
        Version version() {
            return position.settled().version();
        }
    }

    private final Full full;
    private final List<ChangeFile> files;
    private final RestorePoint point;
    private ChangePosition reached;
    /** Those after the full backup's position. It has the first few itself. */
    private long commits;
    /** The last time at which the tables are known to have been as the restore gives them, by the clock that expires rows. */
    private long unchangedUntilMillis;

    private RestorePlan(Full full, List<ChangeFile> files, RestorePoint point) {
        this.full = full;
        this.files = files;
        this.point = point;
        this.reached = full.position.settled();
    }

    /** Throws, with the reason, unless the folder can give exactly that point. */
    public static RestorePlan of(Path folder, RestorePoint point) throws IOException {
        List<Full> fulls = new ArrayList<>();
        for (Path path : Folders.list(folder)) {
            if (path.toString().endsWith(FULL_SUFFIX)) {
                BackupFile.positionOf(path).ifPresent(position -> fulls.add(new Full(path, position)));
            }
        }
        return of(folder, fulls, point);
    }

    static RestorePlan of(Path folder, List<Full> fulls, RestorePoint point) throws IOException {
        List<ChangeFile> files = ChangeFile.allIn(folder);
        if (files.isEmpty() || fulls.isEmpty()) {
            throw new IOException(folder + " is not a whole continuous backup: it has no "
                    + (files.isEmpty() ? "file of changes" : "full backup"));
        }
        History history = History.at(point, files);
        List<Full> oldestFirst = new ArrayList<>();
        for (Full full : fulls) {
            if (full.position.clusterId() != files.getLast().clusterId()) {
                throw new IOException(full.path + " and " + files.getLast().path() + " are of different clusters");
            } else if (history.files().equals(files) || history.contains(full.position.settled())) {
                oldestFirst.add(full);
            }
        }
        if (oldestFirst.isEmpty()) {
            throw new IOException(
                    "there is no full backup for " + history.files().getFirst().path());
        }
        oldestFirst.sort(Comparator.comparing(Full::version));
        for (Full full : oldestFirst.reversed()) {
            if (point.includes(full.position.settled())) {
                RestorePlan plan = new RestorePlan(full, history.files(), point);
                plan.forEachCommit(_ -> {});
                if (plan.commits >= full.position.unsettledCommits() || point.equals(RestorePoint.LATEST)) {
                    return plan;
                }
            }
        }
        ChangePosition oldest = oldestFirst.getFirst().position.settled();
        throw new IOException(point + " is before the oldest full backup, which was taken after "
                + describe(oldest.version(), oldest.timeMillis()));
    }

    static String describe(Version version, long millis) {
        return "version " + version + " (" + Instant.ofEpochMilli(millis) + ")";
    }

    /** The version and the time of the last commit that the restore gives. */
    public String describeEnd() {
        return describe(reached.version(), reached.timeMillis());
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
    public long expiryMillis() {
        long quietMillis =
                reached.version().equals(point.version()) ? 0 : unchangedUntilMillis - reached.expiryMillis();
        return reached.expiryMillis() + Math.max(0, Math.min(quietMillis, point.millis() - reached.timeMillis()));
    }

    @Override
    public void forEachCommit(Visitor visitor) throws IOException {
        reached = full.position.settled();
        commits = 0;
        unchangedUntilMillis = full.position.expiryMillis();
        int next = files.size() - 1;
        while (next > 0 && files.get(next).start().version().compareTo(full.version()) > 0) {
            next--;
        }
        ChangeFile file = files.get(next);
        boolean isNewest = next == files.size() - 1 && !file.isContinued() && point.equals(RestorePoint.LATEST);
        if (file.end().version().compareTo(full.version()) < 0 && isNewest) {
            if (file.through().compareTo(full.version()) >= 0 || file.end().timeMillis() > reached.timeMillis()) {
                throw ofAnotherHistory(file);
            }
            return;
        } else if (file.end().version().compareTo(full.version()) < 0
                || file.start().version().compareTo(full.version()) > 0) {
            throw new IOException("the changes that follow " + full.path + " are missing");
        }
        while (readsPastEndOf(file, visitor)) {
            if (++next == files.size() || !files.get(next).start().equals(reached)) {
                checkEndsAt(file);
                return;
            }
            file = files.get(next);
        }
    }

    private IOException ofAnotherHistory(ChangeFile file) {
        return new IOException(full.path + " and " + file.path() + " are of different histories");
    }

    /** Returns false if the point lies in this file. */
    private boolean readsPastEndOf(ChangeFile file, Visitor visitor) throws IOException {
        try (ChangeFile.Reader reader = new ChangeFile.Reader(file)) {
            for (ChangePosition at = file.start(); !at.equals(reached); ) {
                RedoRecord earlier = reader.next();
                if (earlier == null) {
                    throw ofAnotherHistory(file);
                }
                at = earlier.commit().position();
            }
            while (!reached.version().equals(point.version())) {
                RedoRecord record = reader.next();
                unchangedUntilMillis = record == null
                        ? file.expiryMillis()
                        : record.commit().position().expiryMillis();
                if (record == null) {
                    return true;
                } else if (!point.includes(record.commit().position())) {
                    checkIsAfterPoint(record.commit().version());
                    break;
                }
                reached = record.commit().position();
                if (++commits > full.position.unsettledCommits()) {
                    visitor.visit(record);
                }
            }
            return false;
        }
    }

    /** A commit that a reset has moved to the end of its epoch may have been answered with an earlier version. */
    private void checkIsAfterPoint(Version next) throws IOException {
        Version wanted = point.version();
        if (next.epoch() == wanted.epoch()
                && next.position() >= Version.END_OF_EPOCH
                && wanted.position() < Version.END_OF_EPOCH) {
            throw new IOException(("a reset has left it unknown which of the last commits of epoch %d came by %s."
                            + " Restore until %s to leave them out, or until %d.0 to have them")
                    .formatted(wanted.epoch(), point, reached.version(), wanted.epoch() + 1));
        }
    }

    private void checkEndsAt(ChangeFile file) throws IOException {
        String end = describe(file.through(), file.throughMillis());
        if (point.isReachedBy(file)) {
            return;
        } else if (file.isContinued()) {
            throw new IOException("the file after " + file.path() + " is missing. The backup is whole up to " + end);
        } else if (!file.equals(files.getLast())) {
            throw new IOException("the backup has a gap after " + end + ", and no full backup from there "
                    + (point.equals(RestorePoint.LATEST) ? "on" : "to " + point));
        } else if (!point.equals(RestorePoint.LATEST)) {
            throw new IOException("the backup ends at " + end + ", before " + point);
        }
    }
}
