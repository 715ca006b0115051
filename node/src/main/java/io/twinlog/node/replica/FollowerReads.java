package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.ports.Clock;
import io.twinlog.protocol.ByteSink;
import io.twinlog.transactions.diskrows.FetchRequest;
import io.twinlog.transactions.diskrows.FetchResult;
import io.twinlog.transactions.diskrows.StoreReader;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedSet;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/**
 * Lets the lock manager read disk rows from its followers, which hold the same rows and have little to do. Their
 * answers are judged as its own store's are, so one that lags can waste time but not mislead.
 */
final class FollowerReads implements StoreReader.Relief {
    private static final int MOST_ROWS_IN_FLIGHT = 512;
    private static final int LEAST_ROWS_IN_FLIGHT = 8;
    private static final int ROWS_PER_ERRAND = 64;
    /** The largest answer that a follower gives. The lock manager reads larger rows from its own disk. */
    private static final int ANSWER_BYTES = 256 << 10;

    private static final long PATIENCE_NANOS = TimeUnit.MILLISECONDS.toNanos(100);
    /** A follower that left any row out is not asked for this long. */
    private static final long REST_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

    private final class Follower implements StoreReader.Helper {
        final String address;
        int rowsInFlight;
        long restsUntilNanos = Long.MIN_VALUE;

        /**
         * The window follows the speed of the follower's disk, so that its answers come well within {@link
         * #PATIENCE_NANOS}.
         */
        int window = LEAST_ROWS_IN_FLIGHT;

        Follower(String address) {
            this.address = address;
        }

        @Override
        public int room() {
            return Math.min(ROWS_PER_ERRAND, window - rowsInFlight);
        }

        @Override
        public void get(List<FetchRequest> rows, Consumer<Map<FetchRequest, FetchResult>> done) {
            ask(this, rows, done);
        }

        void noteEnded(int rows, boolean answered, long tookNanos) {
            rowsInFlight -= rows;
            int change = !answered ? -window : tookNanos < PATIENCE_NANOS / 3 ? rows : -Math.ceilDiv(rows, 2);
            window = Math.clamp(window + change, LEAST_ROWS_IN_FLIGHT, MOST_ROWS_IN_FLIGHT);
            restsUntilNanos = answered ? restsUntilNanos : clock.nowNanos() + REST_NANOS;
        }
    }

    private final Logs logs;
    private final Clock clock;
    private final PeerCalls calls;
    private final Predicate<FetchResult> usable;
    private final Map<String, Follower> followers = new LinkedHashMap<>();
    private final SequencedSet<Errand> unanswered = new LinkedHashSet<>();

    FollowerReads(Logs logs, Clock clock, PeerCalls calls, Predicate<FetchResult> usable) {
        this.logs = logs;
        this.clock = clock;
        this.calls = calls;
        this.usable = usable;
    }

    @Override
    public StoreReader.@Nullable Helper idlest() {
        if (logs.leadership() == 0) {
            return null;
        }
        List<String> seats = logs.seatAddresses();
        followers.keySet().retainAll(seats);
        long now = clock.nowNanos();
        Follower idlest = null;
        for (String address : seats) {
            Follower follower = followers.computeIfAbsent(address, Follower::new);
            if (!address.equals(logs.leaderAddress())
                    && now >= follower.restsUntilNanos
                    && follower.room() >= LEAST_ROWS_IN_FLIGHT
                    && (idlest == null || follower.rowsInFlight < idlest.rowsInFlight)) {
                idlest = follower;
            }
        }
        return idlest;
    }

    private void ask(Follower follower, List<FetchRequest> rows, Consumer<Map<FetchRequest, FetchResult>> done) {
        Errand errand = new Errand(follower, rows, done);
        unanswered.add(errand);
        follower.rowsInFlight += rows.size();
        calls.ask(
                follower.address,
                PeerCalls.Question.DISK_ROWS,
                new ByteSink()
                        .writeList(rows, FetchRequest::write)
                        .writeVarLong(ANSWER_BYTES)
                        .toByteArray(),
                answer -> errand.end(answer.readList(FetchResult::read)));
    }

    void giveUpOnLateAnswers() {
        while (!unanswered.isEmpty() && clock.nowNanos() - unanswered.getFirst().askedNanos > PATIENCE_NANOS) {
            unanswered.getFirst().end(List.of());
        }
    }

    private final class Errand {
        final long askedNanos = clock.nowNanos();
        private final Follower follower;
        private final int rows;
        /** Null once it has ended. */
        private @Nullable Consumer<Map<FetchRequest, FetchResult>> done;

        Errand(Follower follower, List<FetchRequest> rows, Consumer<Map<FetchRequest, FetchResult>> done) {
            this.follower = follower;
            this.rows = rows.size();
            this.done = done;
        }

        void end(List<FetchResult> answer) {
            Consumer<Map<FetchRequest, FetchResult>> asker = done;
            if (asker == null) {
                return;
            }
            done = null;
            unanswered.remove(this);
            List<FetchResult> good = answer.stream().filter(usable).toList();
            follower.noteEnded(rows, good.size() == rows, clock.nowNanos() - askedNanos);
            Map<FetchRequest, FetchResult> byWanted = new TreeMap<>(FetchRequest.ORDER);
            good.forEach(found -> byWanted.put(found.wanted(), found));
            asker.accept(byWanted);
        }
    }
}
