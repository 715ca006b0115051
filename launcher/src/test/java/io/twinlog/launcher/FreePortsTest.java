package io.twinlog.launcher;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.ConnectException;
import java.net.InetAddress;
import java.net.Socket;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

@EnabledOnOs(OS.LINUX)
class FreePortsTest {
    @Test
    void aPortIsGivenOutOnceEvenBeforeItsServerListens() {
        int first = FreePorts.find(4);
        for (int port = first; port < first + 4; port++) {
            assertThat(FreePorts.reserve(port, 1)).isFalse();
            assertThat(FreePorts.isFree(port)).isTrue();
        }
    }

    /** Nodes take a refusal as the word that a process is gone. */
    @Test
    void aReservedPortRefusesConnections() {
        int port = FreePorts.find(1);
        assertThatThrownBy(() -> new Socket(InetAddress.getLoopbackAddress(), port).close())
                .isInstanceOf(ConnectException.class);
    }
}
