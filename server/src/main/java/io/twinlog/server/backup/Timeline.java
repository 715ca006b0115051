package io.twinlog.server.backup;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Version;
import io.twinlog.server.storage.BackupPosition;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;

/** All the commits of a folder, in the order in which they were saved. It turns a point into one of them, with no regard to full backups. */
record Timeline(List<Stretch> stretches) {
    record Place(Stretch stretch, ChangePosition position) {}

    /** The last commit up to the point. Throws, with the reason, unless that is certain. */
    Place find(RestorePoint point) throws IOException {
        if (point.equals(RestorePoint.LATEST)) {
            Stretch last = stretches.getLast();
            if (last.last().isContinued()) {
                throw endsBefore(last, point);
            }
            return new Place(last, last.last().end());
        }
        return CopiedPoints.place(point, point.isTime() ? findTime(point) : findVersion(point));
    }

    /** Whether some stretch has every commit of the full backup. One in a damaged file does not count. */
    boolean hasAllOf(BackupPosition full) {
        return stretches.reversed().stream().anyMatch(stretch -> {
            try {
                return stretch.hasAllOf(full);
            } catch (IOException damage) {
                return false;
            }
        });
    }

    private Place findTime(RestorePoint time) throws IOException {
        Place place = TimeSearch.find(stretches, time.millis());
        if (place == null) {
            throw beforeOldest(time, stretches.getFirst().start());
        }
        ChangeFile last = place.stretch.last();
        if (place.position.equals(last.end()) && last.throughMillis() < time.millis()) {
            throw endsBefore(place.stretch, time);
        }
        if (LostHistory.mayHold(time.millis(), place.position) && isEraOfAPrimary(place)) {
            throw LostHistory.refusal(time, place.position.version());
        }
        return place;
    }

    private static boolean isEraOfAPrimary(Place place) throws IOException {
        Version version = place.position.version();
        if (version.position() != 0 || Generations.isStandby(version.epoch())) {
            return false;
        }
        try (Stretch.Cursor cursor = place.stretch.readFromBefore(new Version(version.epoch() - 1, Long.MAX_VALUE))) {
            for (RedoRecord next = cursor.next(); next != null; next = cursor.next()) {
                if (next.commit().version().compareTo(version) >= 0) {
                    return next.commit().position().equals(place.position)
                            && next.commit().beginsEra();
                }
            }
            return false;
        }
    }

    private Place findVersion(RestorePoint point) throws IOException {
        List<Place> places = new ArrayList<>();
        for (Stretch stretch : stretches) {
            if (stretch.covers(point.version())) {
                places.add(new Place(stretch, lastUpTo(point.version(), stretch)));
            }
        }
        if (places.stream().map(Place::position).distinct().count() > 1) {
            throw new IOException("the cluster's disks went back, so it has passed " + point + " twice. Give a time");
        } else if (places.isEmpty()) {
            throw stretches.reversed().stream()
                    .filter(stretch -> stretch.last().through().compareTo(point.version()) < 0)
                    .findFirst()
                    .map(stretch -> endsBefore(stretch, point))
                    .orElseGet(() -> beforeOldest(point, stretches.getFirst().start()));
        }
        return places.getLast();
    }

    private static ChangePosition lastUpTo(Version wanted, Stretch stretch) throws IOException {
        try (Stretch.Cursor cursor = stretch.readFromBefore(wanted)) {
            ChangePosition reached = cursor.position();
            while (!reached.version().equals(wanted)) {
                RedoRecord next = cursor.next();
                if (next == null) {
                    break;
                } else if (next.commit().version().compareTo(wanted) > 0) {
                    checkCameAfter(wanted, next.commit().version(), reached.version());
                    if (next.commit().beginsEra()) {
                        throw LostHistory.refusal(RestorePoint.of(wanted), reached.version());
                    }
                    break;
                }
                reached = cursor.position();
            }
            return reached;
        }
    }

    /** A commit that a reset has moved to the end of its epoch may have been answered with an earlier version. */
    static boolean mayHaveComeBy(Version wanted, Version next) {
        return next.epoch() == wanted.epoch()
                && next.position() >= Version.END_OF_EPOCH
                && wanted.position() < Version.END_OF_EPOCH;
    }

    private static void checkCameAfter(Version wanted, Version next, Version previous) throws IOException {
        if (mayHaveComeBy(wanted, next)) {
            throw new IOException(
                    ("a reset has left it unknown which of the last commits of epoch %d came by version %s."
                                    + " Restore until %s to leave them out, or until %d.0 to have them")
                            .formatted(wanted.epoch(), wanted, previous, wanted.epoch() + 1));
        }
    }

    /** The refusal of a point that needs what comes after this stretch. */
    IOException endsBefore(Stretch stretch, RestorePoint point) {
        ChangeFile file = stretch.last();
        String end = describe(file.through(), file.throughMillis());
        int next = stretches.indexOf(stretch) + 1;
        boolean isLast = next == stretches.size();
        if (isLast ? file.isContinued() : stretches.get(next).files().getFirst().number() != file.number() + 1) {
            return new IOException("the file after " + file.path() + " is missing. The backup is whole up to " + end);
        } else if (isLast) {
            return new IOException("the backup ends at " + end + ", before " + point);
        }
        return new IOException("the backup has a gap after " + end + ", and no full backup from there "
                + (point.equals(RestorePoint.LATEST) ? "on" : "to " + point));
    }

    static IOException beforeOldest(RestorePoint point, ChangePosition oldest) {
        return new IOException(
                point + " is before the oldest full backup that has its changes. That holds every commit through "
                        + describe(oldest.version(), oldest.timeMillis())
                        + ", and any that were on their way when it was taken");
    }

    static String describe(Version version, long millis) {
        return "version " + version + " (" + Instant.ofEpochMilli(millis) + ")";
    }
}
