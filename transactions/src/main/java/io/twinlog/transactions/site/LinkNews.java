package io.twinlog.transactions.site;

import io.twinlog.ports.Clock;
import io.twinlog.transactions.state.SiteRecord;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * What a standby's node has seen of the link's writes, by their serials and its own steady clock. It needs nothing from the link
 * but the record, so it holds for a link of any release. Any thread may use it.
 */
public final class LinkNews {
    /** A link reads a round only once the last but one is written. So the third to end after some moment was read after it. */
    private static final int ROUNDS_OF_PROOF = 3;

    private static final int MOST_ORDERS = 256;
    private static final int MOST_PAUSES = 16;
    private static final long LEAST_SILENCE_MILLIS = 1000;

    /** It stands in for the link's pace until that is known. */
    private static final long FIRST_PAUSE_MILLIS = 1000;

    private static final long LONGEST_PAUSE_MILLIS = Duration.ofSeconds(30).toMillis();

    private final Clock clock;
    private @Nullable SiteRecord last;
    private long epoch;
    private boolean led;
    /** For each of the last rounds that reached the primary's end, a serial from before its last write. */
    private final Deque<Long> rounds = new ArrayDeque<>();
    /** The serial at which each order to promote was first seen. */
    private final SequencedMap<Long, Long> orders = new LinkedHashMap<>();

    private final Deque<Long> pauses = new ArrayDeque<>();
    private long silentSinceMillis;
    /** The record's {@code currentAtMillis}, by the steady clock. */
    private long currentAtMillis;

    public LinkNews(Clock clock) {
        this.clock = clock;
    }

    /** Takes the record as this node's disk has it. Only a lock manager can be written to, so its silence begins with its lead. */
    public synchronized void observe(SiteRecord record, long presentEpoch, boolean leads) {
        SiteRecord before = last;
        long now = steadyMillis();
        boolean isNewRound = before == null
                || before.progress().currentAtMillis() != record.progress().currentAtMillis();
        if (isNewRound) {
            currentAtMillis = now - lagByWallClock(record);
        }
        if (before == null || presentEpoch != epoch || record.serial() < before.serial()) {
            // The disks may have gone back, and the serials with them.
            rounds.clear();
            orders.clear();
            silentSinceMillis = now;
        } else if (record.serial() > before.serial()) {
            keep(pauses, Math.min(now - silentSinceMillis, LONGEST_PAUSE_MILLIS), MOST_PAUSES);
            silentSinceMillis = now;
            if (isNewRound) {
                keep(rounds, before.serial(), ROUNDS_OF_PROOF);
            }
        }
        silentSinceMillis = leads && !led ? now : silentSinceMillis;
        last = record;
        epoch = presentEpoch;
        led = leads;
    }

    private static void keep(Deque<Long> latest, long value, int most) {
        latest.add(value);
        if (latest.size() > most) {
            latest.remove();
        }
    }

    /** How long ago the standby had all that the primary had acknowledged. No step of the wall clock makes old news look fresh. */
    public synchronized long lagMillis(SiteRecord record) {
        boolean isSeen = last != null
                && last.progress().currentAtMillis() == record.progress().currentAtMillis();
        return Math.max(lagByWallClock(record), isSeen ? steadyMillis() - currentAtMillis : 0);
    }

    private long lagByWallClock(SiteRecord record) {
        return Math.abs(clock.wallMillis() - record.progress().currentAtMillis());
    }

    /**
     * Whether the link has found the primary fenced, and brought its last commit, by a read that began after the order first came.
     *
     * @param record the present one, under its lock
     */
    public synchronized boolean isDrainedSince(long order, SiteRecord record) {
        long givenAt = Objects.requireNonNullElse(orders.remove(order), record.serial());
        orders.put(order, givenAt);
        if (orders.size() > MOST_ORDERS) {
            orders.pollFirstEntry();
        }
        return record.progress().isDrained() && rounds.size() == ROUNDS_OF_PROOF && rounds.getFirst() >= givenAt;
    }

    /** Whether a link that still hears the primary would have written by now. */
    public synchronized boolean hasFallenSilent(SiteRecord record) {
        return last != null
                && last.serial() == record.serial()
                && steadyMillis() - silentSinceMillis >= silenceMillis();
    }

    /** The longest pause is passed over, since it may have been an outage. */
    public synchronized long silenceMillis() {
        long pace = pauses.stream()
                .sorted(Comparator.reverseOrder())
                .skip(1)
                .findFirst()
                .orElse(FIRST_PAUSE_MILLIS);
        return LEAST_SILENCE_MILLIS + 2 * pace;
    }

    private long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nowNanos());
    }
}
