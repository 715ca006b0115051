package io.twinlog.simulation.world;

import java.util.ArrayDeque;
import java.util.Arrays;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;

/** One end of a client's connection: bytes arrive in order and in any pieces, wait out cuts and stalls, or stop. */
public final class Socket {
    /** Called on the process that owns the socket. */
    public interface Reader {
        void onBytes(byte[] bytes);

        /** The other side closed the connection, or it broke. */
        void onClosed();
    }

    /** @param due when it has crossed the links between zones */
    private record Piece(byte[] bytes, long due) {}

    private static final byte[] END = new byte[0];
    private static final long RETRANSMIT_PAUSE = 200 * Time.MILLISECOND;

    private final Network network;
    private final World world;
    private final Dice dice;
    private final Task owner;
    private final long stream;
    private final ArrayDeque<Piece> unsent = new ArrayDeque<>();
    private Socket other = this;
    private @Nullable Reader reader;
    private boolean closed;
    private boolean broken;
    private boolean sending;
    private long stalledUntil;
    private long unsentBytes;

    private Socket(Network network, Task owner, Dice dice) {
        this.dice = dice;
        this.network = network;
        this.world = network.world();
        this.owner = owner;
        this.stream = network.newStreams(1);
        owner.onDeath(() -> {
            if (!owner.host().powered()) {
                unsent.clear();
                closed = true;
            }
            close();
        });
    }

    /** Runs one of the callbacks on the caller's process, or neither if the other host stays silent. */
    public static void connect(
            Network network, Task caller, String address, Consumer<Socket> opened, Runnable refused) {
        Host target = network.host(address);
        Dice dice = network.world().diceFor(caller.host() + " socket to " + address);
        if (target == null) {
            return;
        }
        long handshake = network.signal(caller.host(), target, dice) + network.signal(target, caller.host(), dice);
        network.world().after(handshake, () -> {
            if (!caller.alive() || !target.powered()) {
                return;
            }
            if (network.isCut(caller.host(), target) || network.isCut(target, caller.host())) {
                return;
            }
            Task server = target.running();
            Consumer<Socket> acceptor = server == null ? null : server.acceptor;
            if (server == null || acceptor == null) {
                caller.deliver(refused);
                return;
            }
            Socket near = new Socket(network, caller, dice.fork());
            Socket far = new Socket(network, server, dice.fork());
            near.other = far;
            far.other = near;
            server.deliver(() -> acceptor.accept(far));
            caller.deliver(() -> opened.accept(near));
        });
    }

    public void read(Reader newReader) {
        reader = newReader;
    }

    public void write(byte[] bytes) {
        if (!closed && !broken && bytes.length > 0) {
            world.witness(bytes);
            enqueue(bytes);
        }
    }

    /** What was written before still goes out. The reader hears no more. */
    public void close() {
        if (!closed) {
            closed = true;
            enqueue(END);
        }
    }

    public boolean isOpen() {
        return !closed;
    }

    public long unsentBytes() {
        return unsentBytes;
    }

    /** Holds back what this end writes. */
    public void stall(long duration) {
        stalledUntil = world.now() + duration;
    }

    /** Loses what this end has yet to deliver. The other end learns of the break after the delay. */
    public void sever(long delay) {
        if (!closed) {
            unsent.clear();
            stall(delay);
            enqueue(END);
            receive(END);
        }
    }

    public String peerName() {
        return other.owner.host().name();
    }

    public Socket otherEnd() {
        return other;
    }

    private void enqueue(byte[] bytes) {
        unsent.add(
                new Piece(bytes, world.now() + network.cross(owner.host(), other.owner.host(), stream, bytes.length)));
        unsentBytes += bytes.length;
        if (!sending) {
            sending = true;
            world.after(network.delay(dice) + owner.host().uplink().carry(bytes.length), this::send);
        }
    }

    private void send() {
        Host target = other.owner.host();
        if (world.now() < stalledUntil) {
            world.at(stalledUntil, this::send);
        } else if (network.isCut(owner.host(), target)) {
            network.afterHeal(() -> world.after(network.delay(dice), this::send));
        } else if (!target.powered() && !closed) {
            world.after(RETRANSMIT_PAUSE, this::send);
        } else if (!other.owner.alive()) {
            // A host that has come back knows nothing of the connection, and says so.
            unsent.clear();
            receive(END);
        } else {
            deliverSome();
        }
    }

    private void deliverSome() {
        while (!unsent.isEmpty()) {
            long due = unsent.element().due;
            if (world.now() < due) {
                world.at(due, this::send);
                return;
            }
            byte[] bytes = unsent.remove().bytes;
            if (bytes.length > 1 && dice.chance(0.02)) {
                int cut = dice.nextInt(1, bytes.length);
                unsent.addFirst(new Piece(Arrays.copyOfRange(bytes, cut, bytes.length), due));
                unsentBytes -= cut;
                other.receive(Arrays.copyOf(bytes, cut));
                world.after(network.delay(dice), this::send);
                return;
            }
            unsentBytes -= bytes.length;
            other.receive(bytes);
        }
        sending = false;
    }

    private void receive(byte[] bytes) {
        if (bytes.length == 0) {
            broken = true;
        } else if (broken) {
            return;
        }
        owner.deliver(() -> {
            if (closed || reader == null) {
                return;
            }
            if (bytes.length == 0) {
                closed = true;
                reader.onClosed();
            } else {
                reader.onBytes(bytes);
            }
        });
    }
}
