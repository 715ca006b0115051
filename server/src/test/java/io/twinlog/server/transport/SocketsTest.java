package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class SocketsTest {
    @ParameterizedTest
    @ValueSource(strings = {"x86_64", "aarch_64"})
    void epollIsShippedForEveryProcessor(String processor) {
        assertThat(Sockets.class.getResource("/META-INF/native/libnetty_transport_native_epoll_" + processor + ".so"))
                .isNotNull();
    }
}
