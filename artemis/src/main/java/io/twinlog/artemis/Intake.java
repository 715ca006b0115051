package io.twinlog.artemis;

import java.time.Duration;
import java.util.EnumMap;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.function.LongSupplier;

/**
 * Paces the CONNECTs that one broker's threads work on. Each needs them twice, so in a crowd all would wait twice behind all the
 * others, and be answered when their clients had given up. One that waits here costs nothing, and holds up no connected client.
 */
final class Intake {
    static final int WINDOW = 128;

    /** Once the oldest has waited this long, the newest goes first, since its client is the likeliest to stay for the answer. */
    static final long CROWDED_NANOS = Duration.ofSeconds(1).toNanos();

    /** The earlier of these goes first. */
    enum Step {
        SESSION,
        VETTING
    }

    private final LongSupplier clock;
    private final int window;
    private final Map<Step, NavigableMap<Long, Ticket>> waiting =
            new EnumMap<>(Map.of(Step.SESSION, new TreeMap<>(), Step.VETTING, new TreeMap<>()));
    private long lastNumber;
    private int working;

    Intake(LongSupplier clock) {
        this(clock, WINDOW);
    }

    Intake(LongSupplier clock, int window) {
        this.clock = clock;
        this.window = window;
    }

    Ticket newTicket() {
        return new Ticket();
    }

    private void fill() {
        for (NavigableMap<Long, Ticket> line : waiting.values()) {
            while (working < window && !line.isEmpty()) {
                boolean isCrowded = clock.getAsLong() - line.firstEntry().getValue().since >= CROWDED_NANOS;
                Ticket next = (isCrowded ? line.pollLastEntry() : line.pollFirstEntry()).getValue();
                working++;
                next.hasPlace = true;
                next.turn.complete(true);
            }
        }
    }

    /** One connection's. It has no place while it waits for Twinlog or for another connection. */
    final class Ticket {
        private CompletableFuture<Boolean> turn = new CompletableFuture<>();
        private long number;
        private long since;
        private boolean hasPlace;

        /** Gives up any earlier place, and completes once it has a new one. What depends on that must run on another thread. */
        CompletableFuture<Boolean> await(Step step) {
            synchronized (Intake.this) {
                leave();
                turn = new CompletableFuture<>();
                number = ++lastNumber;
                since = clock.getAsLong();
                Objects.requireNonNull(waiting.get(step)).put(number, this);
                fill();
                return turn;
            }
        }

        void leave() {
            synchronized (Intake.this) {
                waiting.values().forEach(line -> line.remove(number));
                working -= hasPlace ? 1 : 0;
                hasPlace = false;
                fill();
            }
        }
    }
}
