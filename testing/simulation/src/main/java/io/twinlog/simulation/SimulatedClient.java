package io.twinlog.simulation;

import io.twinlog.client.port.Driver;
import io.twinlog.client.port.Link;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import io.twinlog.protocol.wire.ReplyCodec;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.world.Dice;
import io.twinlog.simulation.world.Host;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.Socket;
import io.twinlog.simulation.world.Task;
import io.twinlog.simulation.world.Time;
import io.twinlog.simulation.world.World;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A process on a host of its own that runs the real client library. */
public final class SimulatedClient implements Driver {
    /** Sees what passes on the links that a client has asked to attach. */
    public interface Observer {
        void sent(Task client, long clientId, Request.Call call);

        void done(long clientId, long sequence);
    }

    private final List<Observer> observers;
    private final World world;
    private final Network network;
    private final Task task;
    private final Dice dice;
    private final List<Socket> sockets = new ArrayList<>();
    private int detours;

    SimulatedClient(World world, Network network, Host host, List<Observer> observers) {
        this.observers = List.copyOf(observers);
        this.world = world;
        this.network = network;
        this.task = host.spawn();
        this.dice = world.diceFor(host + " client");
    }

    public Task task() {
        return task;
    }

    /** How many it has begun. */
    public int detours() {
        return detours;
    }

    public List<Socket> openSockets() {
        sockets.removeIf(socket -> !socket.isOpen());
        return List.copyOf(sockets);
    }

    @Override
    public long nanoTime() {
        return task.nowNanos();
    }

    @Override
    public long wallMicros() {
        return task.wallMillis() * 1000 + world.now() % Time.MILLISECOND / Time.MICROSECOND;
    }

    @Override
    public long randomLong() {
        return dice.nextLong();
    }

    @Override
    public void execute(Runnable work) {
        task.deliver(work);
    }

    @Override
    public void schedule(long delayNanos, Runnable work) {
        world.after(delayNanos, () -> task.deliver(work));
    }

    @Override
    public void offload(Runnable work) {
        task.deliver(work);
    }

    @Override
    public Link connect(String address, Link.Listener listener) {
        return connect(address, Wire.MAGIC, listener);
    }

    @Override
    public boolean hasDetourThrough(String address) {
        return true;
    }

    @Override
    public Link detour(String address, Link.Listener listener) {
        detours++;
        world.trace().note("* {} takes a detour", task.host());
        return connect(address, Wire.DETOUR_MAGIC, listener);
    }

    private Link connect(String address, int magic, Link.Listener listener) {
        SocketLink link = new SocketLink(magic, listener);
        Socket.connect(network, task, address, link::opened, link::onClosed);
        return link;
    }

    @Override
    public boolean mayBlock() {
        return false;
    }

    @Override
    public void release() {}

    private final class SocketLink implements Link, Socket.Reader {
        private final Listener listener;
        private final FrameWriter writer = new FrameWriter();
        private final FrameReader frames = new FrameReader(0, Wire.REPLY_FRAME_BYTES);
        private @Nullable Socket socket;
        private long clientId;
        private boolean closed;

        SocketLink(int magic, Listener listener) {
            writer.addMagic(magic);
            this.listener = listener;
        }

        void opened(Socket connected) {
            socket = connected;
            connected.read(this);
            sockets.add(connected);
            if (closed) {
                connected.close();
            }
            flush();
        }

        @Override
        public void send(Request request) {
            if (request instanceof Request.Attach attach) {
                clientId = attach.clientId();
            } else if (request instanceof Request.Call call) {
                observers.forEach(observer -> observer.sent(task, clientId, call));
            }
            writer.add(request);
            flush();
        }

        private void flush() {
            if (socket != null) {
                socket.write(writer.finish().toByteArray());
                writer.clear();
            }
        }

        @Override
        public void close() {
            closed = true;
            if (socket != null) {
                socket.close();
            }
        }

        @Override
        public void onBytes(byte[] bytes) {
            frames.add(bytes, frame -> {
                while (frame.hasRemaining() && !closed) {
                    Reply reply = ReplyCodec.read(frame);
                    if (reply instanceof Reply.Done done) {
                        observers.forEach(observer -> observer.done(clientId, done.sequence()));
                    }
                    listener.onReply(reply);
                }
            });
        }

        @Override
        public void onClosed() {
            if (!closed) {
                closed = true;
                listener.onClosed("the connection was refused or closed");
            }
        }
    }
}
