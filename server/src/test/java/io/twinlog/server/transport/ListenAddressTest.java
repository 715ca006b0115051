package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.InetSocketAddress;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class ListenAddressTest {
    private static final Map<String, String> HOSTS = Map.of(
            "debian", "127.0.1.1",
            "localhost", "127.0.0.1",
            "127.0.1.1", "127.0.1.1",
            "nearby", "127.0.0.2",
            "db1", "192.0.2.1",
            "db2", "192.0.2.2");

    @ParameterizedTest
    @CsvSource({
        "debian, db2, true",
        "debian, unknown, true",
        "debian, nearby, false",
        "localhost, db2, false",
        "127.0.1.1, db2, false",
        "db1, db2, false"
    })
    void aNameIsLoopbackOnlyHereIfNobodyAskedForLoopback(String own, String other, boolean expected) {
        assertThat(ListenAddress.isLoopbackOnlyHere(
                        new Address(own, 7400), List.of(new Address(other, 7400)), ListenAddressTest::resolve))
                .isEqualTo(expected);
    }

    private static InetSocketAddress resolve(Address address) {
        String number = HOSTS.get(address.host());
        return number == null
                ? InetSocketAddress.createUnresolved(address.host(), address.port())
                : new InetSocketAddress(number, address.port());
    }
}
