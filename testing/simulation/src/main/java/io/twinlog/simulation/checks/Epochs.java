package io.twinlog.simulation.checks;

import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.History;
import io.twinlog.checker.history.Seating;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.disklog.Era;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.function.Predicate;
import java.util.stream.Stream;

/**
 * Knows at every instant which seats are up. Each reset must follow an instant at which they were too few for a
 * majority, and the last epoch must have had no such instant. The exception is an epoch that an era ends before it has
 * had a lock manager: a reset that was under way when the era began commits just before the era's own.
 */
public final class Epochs implements SimulatedNode.Observer {
    private static final long FOREVER = Long.MAX_VALUE;

    private static final class NodeProcess {
        final String seat;
        final long started;
        final Map<Long, Long> upSince = new HashMap<>();
        long died = FOREVER;
        long epoch;
        boolean up;

        NodeProcess(String seat, long started) {
            this.seat = seat;
            this.started = started;
        }

        boolean aliveAt(long instant) {
            return started <= instant && instant < died;
        }
    }

    private final World world;
    private final List<NodeProcess> processes = new ArrayList<>();
    private final Map<Life, NodeProcess> living = new LinkedHashMap<>();
    /** When the first node entered each epoch. */
    private final NavigableMap<Long, Long> beginnings = new TreeMap<>();

    private final Set<Long> served = new HashSet<>();
    private final Set<Long> firstOfAnEra = new HashSet<>();

    public Epochs(World world) {
        this.world = world;
    }

    @Override
    public void started(Life life) {
        processes.add(new NodeProcess(life.machine().name(), world.now()));
        living.put(life, processes.getLast());
    }

    @Override
    public void passEnded(Life life) {
        NodeProcess process = Objects.requireNonNull(living.get(life));
        long epoch = life.node().engine().epoch();
        boolean entering = epoch != process.epoch;
        if (entering) {
            if (epoch < process.epoch) {
                throw new AssertionError(process.seat + " went back from epoch " + process.epoch + " to " + epoch);
            }
            beginnings.putIfAbsent(epoch, world.now());
            ClusterStatus status = life.node().cluster().status();
            if (status.resetCause().equals(Era.CAUSE)) {
                firstOfAnEra.add(status.epoch());
            }
            process.epoch = epoch;
            process.up = false;
        }
        if (life.node().engine().memory().registration() != 0) {
            served.add(epoch);
        }
        if (!process.up && life.node().cluster().up()) {
            process.up = true;
            // One that the reset named was up before it heard so.
            process.upSince.put(epoch, entering ? process.started : world.now());
        }
    }

    @Override
    public void died(Life life) {
        Objects.requireNonNull(living.remove(life)).died = world.now();
    }

    /** Also tells the history what the checker needs to judge the resets that clients saw. */
    public void check(List<Seating> seatings, History history) {
        seatings.forEach(history::add);
        beginnings.forEach((epoch, began) -> {
            Map.Entry<Long, Long> next = beginnings.higherEntry(epoch);
            if (next == null) {
                checkNeverLost(epoch, began, seatings);
            } else if (served.contains(epoch) || !firstOfAnEra.contains(next.getKey())) {
                checkLost(epoch, began, next.getValue(), seatings, history);
            }
        });
    }

    private void checkLost(long epoch, long began, long ended, List<Seating> seatings, History history) {
        List<Downtime> cause = instants(began, ended, seatings)
                .flatMap(instant -> inForce(seatings, instant)
                        .map(seating -> lost(
                                seating, instant, process -> process.upSince.getOrDefault(epoch, FOREVER) <= instant))
                        .map(lost -> lost.stream()
                                .map(seat -> new Downtime(seat, instant, ended))
                                .toList()))
                .flatMap(List::stream)
                .toList();
        if (cause.isEmpty()) {
            throw new AssertionError("reset without cause: a majority was up all through epoch %d, from %s to %s"
                    .formatted(epoch, Time.format(began), Time.format(ended)));
        }
        cause.forEach(history::add);
    }

    /** A process that was about to learn that it is up may save the epoch, so it counts for all its life. */
    private void checkNeverLost(long epoch, long began, List<Seating> seatings) {
        instants(began, world.now(), seatings)
                .filter(instant -> inForce(seatings, instant)
                        .noneMatch(seating -> lost(seating, instant, process -> process.upSince.containsKey(epoch))
                                .isEmpty()))
                .findFirst()
                .ifPresent(instant -> {
                    throw new AssertionError(
                            "no reset: epoch %d lost its majority at %s".formatted(epoch, Time.format(instant)));
                });
    }

    /** The seats that are not up if the others make no majority, and otherwise none. */
    private List<String> lost(Seating seating, long instant, Predicate<NodeProcess> up) {
        List<String> down = new ArrayList<>(seating.seats());
        processes.stream()
                .filter(process -> process.aliveAt(instant))
                .filter(up)
                .forEach(process -> down.remove(process.seat));
        return seating.seats().size() - down.size() > seating.seats().size() / 2 ? List.of() : down;
    }

    /** The only instants at which a majority can be lost. */
    private Stream<Long> instants(long from, long until, List<Seating> seatings) {
        return Stream.of(
                        Stream.of(from),
                        processes.stream().map(process -> process.died),
                        seatings.stream().map(Seating::from))
                .flatMap(times -> times)
                .filter(instant -> from <= instant && instant <= until);
    }

    private static Stream<Seating> inForce(List<Seating> seatings, long instant) {
        return seatings.stream().filter(seating -> seating.from() <= instant && instant <= seating.until());
    }
}
