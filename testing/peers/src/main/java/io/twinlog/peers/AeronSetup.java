package io.twinlog.peers;

import io.aeron.driver.MediaDriver;
import io.aeron.driver.ThreadingMode;
import io.aeron.driver.media.PortManager;
import io.aeron.driver.media.UdpChannel;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.util.function.Supplier;
import org.agrona.concurrent.IdleStrategy;
import org.agrona.concurrent.SleepingMillisIdleStrategy;

/** What Aeron's members and its client share: their addresses, and the settings of their media drivers. */
final class AeronSetup {
    /** The ports of a member, in the order in which Aeron lists them. */
    enum Port {
        INGRESS,
        CONSENSUS,
        LOG,
        CATCH_UP,
        ARCHIVE
    }

    /** The largest packet. On loopback it is some twenty times as fast as one of Ethernet's size. */
    static final int MTU = 65_504;

    static final String ANY_PORT = "aeron:udp?endpoint=127.0.0.1:0";

    private static final int SOCKET_BUFFER_BYTES = 4 << 20;
    private static final int TERM_BYTES = 1 << 20;

    /** Left to itself, Aeron binds its sending sockets to every address of the machine. */
    private static final PortManager ON_LOOPBACK = new PortManager() {
        @Override
        public InetSocketAddress getManagedPort(UdpChannel channel, InetSocketAddress wanted) {
            return new InetSocketAddress(InetAddress.getLoopbackAddress(), wanted.getPort());
        }

        @Override
        public void freeManagedPort(InetSocketAddress address) {}
    };

    private AeronSetup() {}

    static String address(int firstPort, int member, Port port) {
        return "127.0.0.1:" + (firstPort + member * Port.values().length + port.ordinal());
    }

    static String channel(String termLength) {
        return "aeron:udp?term-length=" + termLength + "|mtu=" + MTU;
    }

    static MediaDriver.Context mediaDriver(Path folder, Supplier<IdleStrategy> idle) {
        return new MediaDriver.Context()
                .aeronDirectoryName(folder.resolve("driver").toString())
                .threadingMode(ThreadingMode.DEDICATED)
                .senderPortManager(ON_LOOPBACK)
                .receiverPortManager(ON_LOOPBACK)
                .socketRcvbufLength(SOCKET_BUFFER_BYTES)
                .socketSndbufLength(SOCKET_BUFFER_BYTES)
                .initialWindowLength(SOCKET_BUFFER_BYTES)
                .publicationTermBufferLength(TERM_BYTES)
                .ipcTermBufferLength(TERM_BYTES)
                .senderIdleStrategy(idle.get())
                .receiverIdleStrategy(idle.get())
                .conductorIdleStrategy(new SleepingMillisIdleStrategy(1));
    }
}
