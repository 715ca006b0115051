package io.twinlog.server.transport;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.net.InetSocketAddress;
import java.net.SocketAddress;
import java.util.List;

/**
 * Opens one connection of a lifeline: the magic, then this as a frame. The answer is one frame, and nothing follows it.
 *
 * @param process the one that is to be watched. Any other turns the connection away.
 * @param first whether this is the connection that the process's death is to close in good order
 */
record LifelineHello(long process, boolean first) {
    /** 0xFF, then "TWD" in ASCII. */
    static final int MAGIC = 0xFF545744;

    static final int MAX_BYTES = 128;

    byte[] encode() {
        byte[] body = new ByteSink().writeLong(process).writeBoolean(first).toByteArray();
        return new ByteSink().writeInt(MAGIC).writeRaw(framed(body)).toByteArray();
    }

    static LifelineHello decode(byte[] frame) {
        ByteSource in = new ByteSource(frame);
        return new LifelineHello(in.readLong(), in.readBoolean());
    }

    /** The body of the answer, which both ends make alike if nothing between them has changed an address or a port. */
    byte[] answer(SocketAddress watcher, SocketAddress watched) {
        ByteSink out = new ByteSink().writeLong(process);
        for (SocketAddress end : List.of(watcher, watched)) {
            InetSocketAddress address = (InetSocketAddress) end;
            out.writeBytes(address.getAddress().getAddress()).writeInt(address.getPort());
        }
        return out.toByteArray();
    }

    static byte[] framed(byte[] body) {
        return new ByteSink().writeInt(body.length).writeRaw(body).toByteArray();
    }
}
