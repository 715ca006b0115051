package io.twinlog.simulation;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.wire.Wire;
import io.twinlog.simulation.SimulatedNode.Life;
import io.twinlog.simulation.world.Network;
import io.twinlog.simulation.world.Socket;
import java.util.function.Supplier;

/** Reads a connection's magic number, and then serves it as a client's or passes it on to the lock manager. */
final class Doorway implements Socket.Reader {
    private final Network network;
    private final Life life;
    private final Socket socket;
    private final Supplier<Socket.Reader> asClient;
    private final ByteSink arrived = new ByteSink();

    Doorway(Network network, Life life, Socket socket, Supplier<Socket.Reader> asClient) {
        this.network = network;
        this.life = life;
        this.socket = socket;
        this.asClient = asClient;
    }

    @Override
    public void onBytes(byte[] bytes) {
        boolean hadMagic = arrived.size() >= Integer.BYTES;
        if (arrived.writeRaw(bytes).size() < Integer.BYTES || hadMagic) {
            return;
        }
        if (new ByteSource(arrived.array()).readInt() == Wire.DETOUR_MAGIC) {
            Socket.connect(network, life.task(), life.node().cluster().leaderAddress(), this::splice, socket::close);
        } else {
            asClient.get().onBytes(arrived.toByteArray());
        }
    }

    private void splice(Socket manager) {
        manager.read(new Copier(socket));
        socket.read(new Copier(manager));
        arrived.setInt(0, Wire.MAGIC);
        manager.write(arrived.toByteArray());
        if (!socket.isOpen()) {
            manager.close();
        }
    }

    @Override
    public void onClosed() {}

    private record Copier(Socket to) implements Socket.Reader {
        @Override
        public void onBytes(byte[] bytes) {
            to.write(bytes);
        }

        @Override
        public void onClosed() {
            to.close();
        }
    }
}
