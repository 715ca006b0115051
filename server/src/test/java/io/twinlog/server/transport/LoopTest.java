package io.twinlog.server.transport;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LoopTest {
    /** As when a node's start fails. Until it has terminated, a loop holds the files of its selector. */
    @Test
    void aLoopThatNeverStartedIsFreedByItsClose() {
        Loop loop = new Loop("unused", _ -> {});
        loop.close();
        assertThat(loop.events().isTerminated()).isTrue();
    }
}
