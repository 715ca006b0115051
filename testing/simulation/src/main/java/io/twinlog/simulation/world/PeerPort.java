package io.twinlog.simulation.world;

import io.twinlog.ports.Lane;
import io.twinlog.ports.PeerNetwork;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One process's connections to its peers. They do all that the contract allows: lose, delay, repeat and reorder. */
public final class PeerPort implements PeerNetwork {
    private static final long RECONNECT_PAUSE = 20 * Time.MILLISECOND;
    private static final long LATEST_STRAGGLER = 5 * Time.SECOND;
    private static final int LANES = Lane.values().length;

    private record Trap(Lane lane, int sendsLeft, Runnable action) {}

    private record Pulse(List<String> addresses, byte[] message, long pauseNanos, long longestNanos) {}

    private final Network network;
    private final World world;
    private final Task task;
    private final Map<String, Link> links = new LinkedHashMap<>();
    private final List<Link> accepted = new ArrayList<>();
    private final boolean[] blocked = new boolean[LANES];
    final Lifelines lifelines;
    private @Nullable Listener listener;
    private @Nullable Trap trap;
    private @Nullable Pulse pulse;
    private boolean isPulseDue;

    public PeerPort(Network network, Task task) {
        this.network = network;
        this.world = network.world();
        this.task = task;
        this.lifelines =
                new Lifelines(network, task.host(), (process, end) -> tell(told -> told.onLifelineEnded(process, end)));
    }

    public void listen(Listener newListener) {
        listener = newListener;
        task.peerPort = this;
        task.onDeath(() -> {
            listener = null;
            lifelines.onDeath();
            if (task.host().powered()) {
                accepted.forEach(link -> link.closedBy(this));
            }
        });
    }

    /** Closes the connections that peers made to this process, which lives on. */
    public void dropConnections() {
        accepted.forEach(link -> link.closedBy(this));
        accepted.clear();
        lifelines.breakAll();
    }

    void resetConnectionsFrom(Host caller) {
        accepted.stream().filter(link -> link.caller() == caller).forEach(link -> link.closedBy(this));
        lifelines.resetFrom(caller);
    }

    boolean isProcess(long process) {
        return listener != null && listener.process() == process;
    }

    /** While a lane is blocked, all that this process sends on it is lost. */
    public void setBlocked(Lane lane, boolean isBlocked) {
        blocked[lane.ordinal()] = isBlocked;
    }

    /** Runs an action once, in the middle of the process's work, after it has sent this many more messages on a lane. */
    public void beforeSend(Lane lane, int sendsBefore, Runnable action) {
        trap = new Trap(lane, sendsBefore, action);
    }

    private void springTrap(Lane lane) {
        Trap set = trap;
        if (set != null && set.lane == lane) {
            trap = set.sendsLeft == 0 ? null : new Trap(lane, set.sendsLeft - 1, set.action);
            if (trap == null) {
                set.action.run();
            }
        }
    }

    @Override
    public void send(String address, Lane lane, List<ByteBuffer> parts) {
        springTrap(lane);
        Host target = network.host(address);
        if (target != null && task.alive() && !blocked[lane.ordinal()]) {
            links.computeIfAbsent(address, unused -> new Link(address, target)).send(lane, PeerNetwork.join(parts));
        }
    }

    @Override
    public void sendWhileComputing(List<String> addresses, byte[] message, long pauseNanos, long longestNanos) {
        pulse = new Pulse(addresses, message, pauseNanos, longestNanos);
    }

    void pulseIfComputing() {
        Pulse order = pulse;
        if (order != null && !isPulseDue && task.isBusyFor(order.pauseNanos)) {
            isPulseDue = true;
            world.after(order.pauseNanos, () -> {
                isPulseDue = false;
                if (!task.paused() && task.nanosSinceLastPass() < order.longestNanos) {
                    order.addresses.forEach(address -> send(address, Lane.DISK_LOG, order.message));
                }
                pulseIfComputing();
            });
        }
    }

    @Override
    public void forget(String address) {
        Link link = links.remove(address);
        if (link != null) {
            link.peer = null;
        }
    }

    @Override
    public void watch(String address, long process) {
        Host target = network.host(address);
        if (target != null) {
            lifelines.watch(target, process);
        }
    }

    private void tell(Consumer<Listener> news) {
        Listener told = listener;
        if (told != null) {
            task.deliver(() -> news.accept(told));
        }
    }

    private final class Link {
        private final String address;
        private final Host target;
        private final Dice connectionDice;
        private final Map<Lane, Dice> laneDice = new EnumMap<>(Lane.class);
        private final long firstStream = network.newStreams(Lane.values().length);
        private final long[] lastArrival = new long[LANES];
        private @Nullable PeerPort peer;
        private long nextAttempt;
        private long lastAnswer;
        /** How many more messages wait out the present cut, as in a send buffer, instead of being lost. */
        private int roomToHold = -1;

        Link(String address, Host target) {
            this.address = address;
            this.target = target;
            this.connectionDice = world.diceFor(task.host() + " link to " + target);
            for (Lane lane : Lane.values()) {
                laneDice.put(lane, world.diceFor(task.host() + " " + lane + " to " + target));
            }
        }

        Host caller() {
            return task.host();
        }

        void send(Lane lane, byte[] message) {
            world.witness(message);
            if (network.isCut(task.host(), target)) {
                hold(lane, message);
            } else {
                transmit(lane, message);
            }
        }

        private void hold(Lane lane, byte[] message) {
            if (roomToHold < 0) {
                roomToHold = connectionDice.pick(0, 0, 4, 100);
                network.afterHeal(() -> roomToHold = -1);
            }
            if (roomToHold > 0) {
                roomToHold--;
                network.afterHeal(() -> transmit(lane, message));
            }
        }

        private void transmit(Lane lane, byte[] message) {
            if (!task.host().uplink().passes(message.length)
                    || !target.downlink().passes(message.length)) {
                return;
            }
            Dice dice = Objects.requireNonNull(laneDice.get(lane));
            Network.Weather weather = network.weather();
            if (dice.chance(weather.repeats())) {
                straggle(message.clone(), dice);
            }
            if (dice.chance(weather.stragglers())) {
                straggle(message, dice);
            } else if (!dice.chance(weather.loss())) {
                long delay = network.delay(dice)
                        + network.cross(task.host(), target, firstStream + lane.ordinal(), message.length)
                        + Math.max(
                                task.host().uplink().carry(message.length),
                                target.downlink().carry(message.length));
                long arrival = Math.max(lastArrival[lane.ordinal()], world.now() + delay);
                lastArrival[lane.ordinal()] = arrival;
                world.at(arrival, () -> arrive(message));
            }
        }

        private void straggle(byte[] message, Dice dice) {
            world.after(dice.spread(Time.MILLISECOND, LATEST_STRAGGLER), () -> arrive(message));
        }

        private void arrive(byte[] message) {
            // A process that dies may have sent only some of its last messages.
            boolean neverLeft = !task.alive() && connectionDice.nextBoolean();
            if (neverLeft || network.host(address) == null || !target.powered() || network.isCut(task.host(), target)) {
                return;
            }
            PeerPort receiver = target.peerPort();
            if (peer != null && peer != receiver) {
                closedBy(peer);
            } else if (receiver == null || (peer == null && network.isRejected(task.host(), target))) {
                refuse();
            } else {
                if (peer == null) {
                    peer = receiver;
                    receiver.accepted.add(this);
                    answer(told -> told.onConnected(address));
                }
                receiver.tell(told -> told.onMessage(message));
            }
        }

        private void refuse() {
            if (world.now() >= nextAttempt) {
                nextAttempt = world.now() + RECONNECT_PAUSE;
                answer(told -> told.onRefused(address));
            }
        }

        void closedBy(PeerPort closer) {
            if (peer == closer) {
                peer = null;
                answer(told -> told.onClosed(address));
            }
        }

        /** Word from the other host's kernel, which arrives in order. */
        private void answer(Consumer<Listener> news) {
            if (!network.isCut(target, task.host())) {
                lastAnswer = Math.max(lastAnswer, world.now() + network.signal(target, task.host(), connectionDice));
                world.at(lastAnswer, () -> tell(news));
            }
        }
    }
}
