package io.twinlog.cli;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import org.junit.jupiter.api.Test;

class AgentCommandTest {
    /** It opens no socket. */
    @Test
    void httpLeavesLoopbackOnlyWhenToldTo() throws IOException {
        assertThat(AgentCommand.httpAddress("[::1]:7480", false).getPort()).isEqualTo(7480);
        assertThatThrownBy(() -> AgentCommand.httpAddress("0.0.0.0:7480", false))
                .hasMessageContaining("--insecure");
        assertThat(AgentCommand.httpAddress("0.0.0.0:7480", true).getAddress().isAnyLocalAddress())
                .isTrue();
    }
}
