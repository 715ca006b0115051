package io.twinlog.core.manager;

import io.twinlog.core.cluster.Logs;
import io.twinlog.core.cluster.Seat;
import io.twinlog.core.port.Clock;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.LongConsumer;
import java.util.function.ToLongFunction;
import java.util.stream.Collectors;

/** What the seats' wall clocks say. No one of them is believed, but only a majority that agrees. */
public final class WallClocks {
    static final long AGREEMENT_MILLIS = 60_000;

    public interface Asker {
        /** The answer may never come. */
        void ask(String address, LongConsumer onMillis);
    }

    /** How far a seat's wall clock is ahead of this node's steady clock. It was read between the question and the answer. */
    private record Lead(long atLeast, long atMost) {}

    private final Logs logs;
    private final Clock clock;
    private final Asker asker;
    private final Map<String, Lead> bySeat = new TreeMap<>();

    WallClocks(Logs logs, Clock clock, Asker asker) {
        this.logs = logs;
        this.clock = clock;
        this.asker = asker;
    }

    void askAll() {
        long askedAt = steadyMillis();
        bySeat.keySet().retainAll(Seat.names(logs.seats()));
        for (Seat seat : logs.seats()) {
            LongConsumer note = millis -> bySeat.put(seat.name(), new Lead(millis - steadyMillis(), millis - askedAt));
            if (seat.name().equals(logs.name())) {
                note.accept(clock.wallMillis());
            } else {
                asker.ask(seat.address(), note);
            }
        }
    }

    boolean allHaveAnswered() {
        return bySeat.size() >= logs.seats().size();
    }

    /** A time that an agreeing majority has reached, with none of these seats in it. */
    OptionalLong agreedAtLeast(List<String> without) {
        OptionalLong lead = highestAgreed(Lead::atLeast, without);
        return lead.isEmpty() ? lead : OptionalLong.of(steadyMillis() + lead.getAsLong());
    }

    /** A time that an agreeing majority has not passed. */
    OptionalLong agreedAtMost() {
        OptionalLong lag = highestAgreed(lead -> -lead.atMost(), List.of());
        return lag.isEmpty() ? lag : OptionalLong.of(steadyMillis() - lag.getAsLong());
    }

    /** The seats whose clocks do not agree with this time. */
    List<String> farFrom(long millis) {
        return bySeat.entrySet().stream()
                .filter(seat -> Math.abs(steadyMillis() + seat.getValue().atMost() - millis) > AGREEMENT_MILLIS)
                .map(Map.Entry::getKey)
                .toList();
    }

    private OptionalLong highestAgreed(ToLongFunction<Lead> reading, List<String> without) {
        long[] sorted = bySeat.entrySet().stream()
                .filter(seat -> !without.contains(seat.getKey()))
                .map(Map.Entry::getValue)
                .mapToLong(reading)
                .sorted()
                .toArray();
        int majority = logs.seats().size() / 2 + 1;
        for (int lowest = sorted.length - majority; lowest >= 0; lowest--) {
            if (sorted[lowest + majority - 1] - sorted[lowest] <= AGREEMENT_MILLIS) {
                return OptionalLong.of(sorted[lowest]);
            }
        }
        return OptionalLong.empty();
    }

    /** The time on the slowest clock that has answered, leaving out these seats. */
    long earliest(List<String> without) {
        return steadyMillis()
                + bySeat.entrySet().stream()
                        .filter(seat -> !without.contains(seat.getKey()))
                        .mapToLong(seat -> seat.getValue().atLeast())
                        .min()
                        .orElseThrow();
    }

    private long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nowNanos());
    }

    @Override
    public String toString() {
        return bySeat.entrySet().stream()
                .map(seat -> seat.getKey() + " says "
                        + Instant.ofEpochMilli(steadyMillis() + seat.getValue().atLeast()))
                .collect(Collectors.joining(", "));
    }
}
