package io.twinlog.server.backup;

import io.twinlog.server.backup.Timeline.Place;
import io.twinlog.transactions.state.ChangePosition;
import io.twinlog.transactions.state.RedoRecord;
import java.io.IOException;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** Finds the last commit before the first that is later than a time. Clocks can go back, so it looks through all files. */
final class TimeSearch {
    /** Sound clocks may differ by this much, and then the first answer stands. */
    static final long SKEW_MILLIS = 1000;

    private final long millis;
    private boolean hasPassed;
    private boolean wentBack;
    private long previousEndMillis;
    private long latestBefore;
    private @Nullable Place first;
    private @Nullable Place again;
    /** The last commit that seems early enough, if the clock had gone back before it and not yet caught up. */
    private @Nullable Place backdated;

    private TimeSearch(long millis) {
        this.millis = millis;
    }

    /** Null if the time is before them all. Throws if the cluster has passed it twice, since either clock may be the wrong one. */
    static @Nullable Place find(List<Stretch> stretches, long millis) throws IOException {
        TimeSearch search = new TimeSearch(millis);
        for (Stretch stretch : stretches) {
            search.lookThrough(stretch);
        }
        return search.result();
    }

    private @Nullable Place result() throws IOException {
        if (again != null && (wentBack || first == null)) {
            throw new IOException(
                    "the cluster's clock went back, so it passed %s twice: %s, and after version %s. Give a version"
                            .formatted(
                                    Instant.ofEpochMilli(millis),
                                    first == null
                                            ? "before the oldest file"
                                            : "after version "
                                                    + first.position().version(),
                                    again.position().version()));
        }
        if (first != null && backdated != null) {
            throw new IOException(
                    "the cluster's clock went back, so the commits after version %s, up to %s, may be later than %s. Give a version"
                            .formatted(
                                    first.position().version(),
                                    backdated.position().version(),
                                    Instant.ofEpochMilli(millis)));
        }
        return first;
    }

    private void lookThrough(Stretch stretch) throws IOException {
        latestBefore =
                Math.max(previousEndMillis, stretch.files().getFirst().times().latestBefore());
        hasPassed |= latestBefore > millis;
        if (isDated(stretch, stretch.start())) {
            see(stretch, stretch.start());
        }
        for (ChangeFile file : stretch.files()) {
            if (!file.start().equals(file.end())) {
                lookThrough(stretch, file);
            }
            hasPassed |= file.throughMillis() >= millis;
        }
        previousEndMillis = stretch.last().end().timeMillis();
    }

    private void lookThrough(Stretch stretch, ChangeFile file) throws IOException {
        CommitTimes times = file.times();
        boolean endsLatest = times.latest() == file.end().timeMillis();
        if ((endsLatest && times.latest() <= millis) || times.earliest() > millis) {
            wentBack |= hasPassed && times.earliest() <= millis - SKEW_MILLIS;
            see(stretch, file.end());
            return;
        }
        try (ChangeFile.Reader reader = new ChangeFile.Reader(file)) {
            for (RedoRecord record = reader.next(); record != null; record = reader.next()) {
                see(stretch, record.commit().position());
            }
        } catch (IOException damage) {
            boolean mayHaveThePoint =
                    (times.areKnown() && times.latest() > millis) || file.end().timeMillis() > millis;
            if (!hasPassed && mayHaveThePoint) {
                throw damage;
            }
            see(stretch, file.end());
        }
    }

    private void see(Stretch stretch, ChangePosition position) {
        if (position.timeMillis() > millis) {
            hasPassed = true;
        } else if (hasPassed) {
            again = new Place(stretch, position);
            wentBack |= position.timeMillis() <= millis - SKEW_MILLIS;
        } else if (isDated(stretch, position)) {
            Place place = new Place(stretch, position);
            boolean isBehind =
                    first != null && position.timeMillis() <= first.position().timeMillis() - SKEW_MILLIS;
            backdated = isBehind ? place : null;
            first = isBehind ? first : place;
        }
    }

    /** Disks that were put back start with old commits, whose times do not tell when they were. */
    private boolean isDated(Stretch stretch, ChangePosition position) {
        return position.timeMillis() >= latestBefore
                || (first != null && first.stretch().equals(stretch));
    }
}
