package io.twinlog.client.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HostNamesTest {
    private static final long PAST_FRESH_MILLIS = 300;

    private final List<InetAddress> old = List.of(InetAddress.getByName("127.0.0.2"));
    private final List<InetAddress> moved = List.of(InetAddress.getByName("127.0.0.3"));

    HostNamesTest() throws UnknownHostException {}

    @Test
    void aNameThatIsNeededAgainGetsPastTheJvmsOldAnswer() throws Exception {
        HostNames names = new HostNames(host -> old, host -> moved);
        assertThat(names.lookUp("n1")).isEqualTo(old);
        Thread.sleep(PAST_FRESH_MILLIS);
        assertThat(names.lookUp("n1")).isEqualTo(moved);
    }

    @Test
    void aNameThatWasUnknownIsFoundOnceItExists() throws Exception {
        HostNames names = new HostNames(host -> List.of(), host -> moved);
        assertThatThrownBy(() -> names.lookUp("n1")).isInstanceOf(UnknownHostException.class);
        Thread.sleep(PAST_FRESH_MILLIS);
        assertThat(names.lookUp("n1")).isEqualTo(moved);
    }

    @Test
    void numbersAndOptionsNeverReachTheSystemsResolver() throws Exception {
        HostNames names = new HostNames(host -> old, host -> moved);
        for (int round = 0; round < 2; round++) {
            for (String host : List.of("127.0.0.2", "::1", "localhost", "--help")) {
                assertThat(names.lookUp(host)).as(host).isEqualTo(old);
            }
            Thread.sleep(PAST_FRESH_MILLIS);
        }
    }

    @Test
    @EnabledOnOs(OS.LINUX)
    void theSystemsAnswerKeepsTheNameForTls() {
        assertThat(HostNames.askSystem("localhost"))
                .isNotEmpty()
                .allMatch(address ->
                        address.isLoopbackAddress() && address.getHostName().equals("localhost"));
    }
}
