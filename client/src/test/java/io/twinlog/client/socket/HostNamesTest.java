package io.twinlog.client.socket;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.net.InetAddress;
import java.net.UnknownHostException;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.condition.EnabledOnOs;
import org.junit.jupiter.api.condition.OS;

class HostNamesTest {
    private static final long PAST_FRESH_MILLIS = 300;
    private static final Duration PATIENT = Duration.ofMinutes(1);

    private final List<InetAddress> old = List.of(InetAddress.getByName("127.0.0.2"));
    private final List<InetAddress> moved = List.of(InetAddress.getByName("127.0.0.3"));

    HostNamesTest() throws UnknownHostException {}

    @Test
    void aNameThatIsNeededAgainGetsPastTheJvmsOldAnswer() throws Exception {
        HostNames names = new HostNames(host -> old, host -> moved, PATIENT);
        assertThat(names.lookUp("n1")).isEqualTo(old);
        Thread.sleep(PAST_FRESH_MILLIS);
        assertThat(names.lookUp("n1")).isEqualTo(moved);
    }

    @Test
    void aNameThatWasUnknownIsFoundOnceItExists() throws Exception {
        HostNames names = new HostNames(host -> List.of(), host -> moved, PATIENT);
        assertThatThrownBy(() -> names.lookUp("n1")).isInstanceOf(UnknownHostException.class);
        Thread.sleep(PAST_FRESH_MILLIS);
        assertThat(names.lookUp("n1")).isEqualTo(moved);
    }

    @Test
    void numbersAndOptionsNeverReachTheSystemsResolver() throws Exception {
        HostNames names = new HostNames(host -> old, host -> moved, PATIENT);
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

    @Test
    void aNameKeepsItsLastGoodAddressesWhileTheNameServerFails() throws Exception {
        Queue<List<InetAddress>> ofJvm = new ArrayDeque<>(List.of(old, List.of(), old));
        Queue<List<InetAddress>> ofSystem = new ArrayDeque<>(List.of(List.of(), moved, List.of()));
        HostNames names = new HostNames(host -> ofJvm.remove(), host -> ofSystem.remove(), PATIENT);
        for (List<InetAddress> expected : List.of(old, old, moved, moved)) {
            assertThat(names.lookUp("n1")).isEqualTo(expected);
            Thread.sleep(PAST_FRESH_MILLIS);
        }
    }

    @Test
    @Timeout(value = 30, threadMode = Timeout.ThreadMode.SEPARATE_THREAD)
    void aSilentNameServerIsNotWaitedForAndItsLateAnswerCounts() throws Exception {
        CompletableFuture<List<InetAddress>> late = new CompletableFuture<>();
        HostNames names = new HostNames(host -> old, host -> late.join(), Duration.ofMillis(1));
        assertThat(names.lookUp("n1")).isEqualTo(old);
        Thread.sleep(PAST_FRESH_MILLIS);
        assertThat(names.lookUp("n1")).isEqualTo(old);
        late.complete(moved);
        while (!names.lookUp("n1").equals(moved)) {
            Thread.sleep(10);
        }
    }
}
