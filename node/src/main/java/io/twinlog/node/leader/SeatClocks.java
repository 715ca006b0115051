package io.twinlog.node.leader;

import io.twinlog.cluster.Logs;
import io.twinlog.cluster.Seat;
import io.twinlog.ports.Clock;
import io.twinlog.ports.Uptime;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.transactions.state.StoredTime.Witness;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** What the clocks of the seats' machines say. */
public final class SeatClocks {
    /** An older reading is forgotten, since steady clocks drift apart. */
    private static final long FRESH_MILLIS = 5000;

    public interface Asker {
        /** The answer is that seat's {@link SeatClocks#answer}, and may never come. */
        void ask(String address, Consumer<ByteSource> onAnswer);
    }

    /** It was taken between these two moments of this node's steady clock. */
    private record Reading(
            long askedAt,
            long answeredAt,
            long wallMillis,
            @Nullable Uptime uptime) {}

    private final Logs logs;
    private final Clock clock;
    private final Asker asker;
    private final Map<String, Reading> bySeat = new TreeMap<>();

    SeatClocks(Logs logs, Clock clock, Asker asker) {
        this.logs = logs;
        this.clock = clock;
        this.asker = asker;
    }

    public static byte[] answer(Clock clock) {
        ByteSink out = new ByteSink().writeLong(clock.wallMillis());
        Uptime uptime = clock.uptime();
        return (uptime == null ? out : out.writeLong(uptime.boot()).writeLong(uptime.millis())).toByteArray();
    }

    void askAll() {
        long askedAt = steadyMillis();
        bySeat.keySet().retainAll(Seat.names(logs.seats()));
        bySeat.values().removeIf(reading -> askedAt - reading.answeredAt > FRESH_MILLIS);
        for (Seat seat : logs.seats()) {
            Consumer<ByteSource> note = in -> bySeat.put(
                    seat.name(),
                    new Reading(
                            askedAt,
                            steadyMillis(),
                            in.readLong(),
                            in.hasRemaining() ? new Uptime(in.readLong(), in.readLong()) : null));
            if (seat.name().equals(logs.name())) {
                note.accept(new ByteSource(answer(clock)));
            } else {
                asker.ask(seat.address(), note);
            }
        }
    }

    boolean allHaveAnswered() {
        return bySeat.size() >= logs.seats().size();
    }

    /** @param clusterMillis the cluster's time now */
    List<Witness> witnesses(long clusterMillis) {
        List<Witness> witnesses = new ArrayList<>();
        bySeat.forEach((seat, reading) -> {
            if (reading.uptime != null) {
                long atMost = reading.uptime.millis() + Uptime.STEP_MILLIS + steadyMillis() - reading.askedAt;
                witnesses.add(new Witness(seat, reading.uptime.boot(), clusterMillis - atMost));
            }
        });
        return witnesses;
    }

    /** A time that the cluster has reached, if one of these has answered and its machine has not booted since. */
    OptionalLong timeBy(List<Witness> witnesses) {
        return witnesses.stream()
                .<Long>mapMulti((witness, times) -> {
                    Reading reading = bySeat.get(witness.seat());
                    if (reading != null && reading.uptime != null && reading.uptime.boot() == witness.boot()) {
                        times.accept(
                                reading.uptime.millis() + steadyMillis() - reading.answeredAt + witness.leadMillis());
                    }
                })
                .mapToLong(Long::longValue)
                .min();
    }

    /** The middle one of the wall clocks that have answered, or the earlier of two. */
    long middleWallMillis() {
        long[] sorted = bySeat.values().stream()
                .mapToLong(reading -> reading.wallMillis + steadyMillis() - reading.answeredAt)
                .sorted()
                .toArray();
        return sorted.length == 0 ? clock.wallMillis() : sorted[(sorted.length - 1) / 2];
    }

    private long steadyMillis() {
        return TimeUnit.NANOSECONDS.toMillis(clock.nowNanos());
    }
}
