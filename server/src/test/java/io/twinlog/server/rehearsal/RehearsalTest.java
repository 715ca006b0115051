package io.twinlog.server.rehearsal;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class RehearsalTest {
    @Test
    void playsThroughAFailoverAndAReset() {
        assertThat(Rehearsal.play()).isEqualTo(2);
    }
}
