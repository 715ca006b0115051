package io.twinlog.server.transport;

import static io.twinlog.ports.LifelineEnd.Close.ABRUPT;
import static io.twinlog.ports.LifelineEnd.Close.ORDERLY;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import io.twinlog.ports.LifelineEnd;
import io.twinlog.ports.LifelineEnd.Close;
import java.io.DataInputStream;
import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.net.Socket;
import java.net.SocketException;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.AutoClose;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;

@Timeout(value = 60, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
class LifelineTest {
    @AutoClose
    private final TestEndpoint watcher = new TestEndpoint();

    LifelineTest() throws IOException {}

    @Test
    void aNodeThatIsClosedInALivingJvmIsSeenToDie() throws Exception {
        assertThat(watcher.watchEndOf(TestEndpoint::new)).isEqualTo(new LifelineEnd(true, ORDERLY, ABRUPT));
    }

    @Test
    void anotherProcessAtTheAddressCannotStandIn() throws Exception {
        try (TestEndpoint other = new TestEndpoint()) {
            watcher.watch(other.address(), other.process() + 1);
            assertThat(watcher.nextLifelineEnd().provesDeath()).isFalse();
        }
    }

    /** The test plays whatever the watcher's connections end at: the process's kernel, a proxy or a firewall. */
    @ParameterizedTest
    @CsvSource({
        "true, ORDERLY, ABRUPT, true",
        "false, ORDERLY, ABRUPT, false",
        "true, ORDERLY, ORDERLY, false",
        "true, ABRUPT, ABRUPT, false",
        "true, ABRUPT, ORDERLY, false",
        "true, ORDERLY, NONE, false"
    })
    void onlyTheKernelsWayOfEndingItProvesADeath(boolean sameAddresses, Close first, Close second, boolean proves)
            throws Exception {
        try (ServerSocket listener = new ServerSocket(0, 10, InetAddress.getLoopbackAddress())) {
            watcher.watch("127.0.0.1:" + listener.getLocalPort(), 1);
            try (Socket one = listener.accept();
                    Socket other = listener.accept()) {
                List<Close> ways = new ArrayList<>();
                for (Socket socket : List.of(one, other)) {
                    ways.add(answer(socket, sameAddresses).first() ? first : second);
                }
                end(one, ways.getFirst());
                end(other, ways.getLast());
                LifelineEnd end = watcher.nextLifelineEnd();
                assertThat(end).isEqualTo(new LifelineEnd(sameAddresses, first, second));
                assertThat(end.provesDeath()).isEqualTo(proves);
            }
        }
    }

    @ParameterizedTest
    @ValueSource(booleans = {false, true})
    void aLivingNodeNeverClosesItInGoodOrder(boolean provokedByData) throws Exception {
        try (Socket socket = new Socket(InetAddress.getLoopbackAddress(), watcher.port)) {
            socket.getOutputStream().write(new LifelineHello(watcher.process(), true).encode());
            DataInputStream in = new DataInputStream(socket.getInputStream());
            in.skipNBytes(in.readInt());
            if (provokedByData) {
                socket.getOutputStream().write(new byte[Integer.BYTES]);
            } else {
                socket.shutdownOutput();
            }
            assertThatThrownBy(in::read).isInstanceOf(SocketException.class);
        }
    }

    private static LifelineHello answer(Socket socket, boolean sameAddresses) throws IOException {
        DataInputStream in = new DataInputStream(socket.getInputStream());
        assertThat(in.readInt()).isEqualTo(LifelineHello.MAGIC);
        LifelineHello hello = LifelineHello.decode(in.readNBytes(in.readInt()));
        var caller = new InetSocketAddress(socket.getInetAddress(), sameAddresses ? socket.getPort() : 1);
        socket.getOutputStream().write(LifelineHello.framed(hello.answer(caller, socket.getLocalSocketAddress())));
        return hello;
    }

    private static void end(Socket socket, Close how) throws IOException {
        if (how != Close.NONE) {
            socket.setSoLinger(how == ABRUPT, 0);
            socket.close();
        }
    }
}
