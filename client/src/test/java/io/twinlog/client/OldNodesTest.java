package io.twinlog.client;

import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.wire.Wire;
import org.junit.jupiter.api.Test;

class OldNodesTest extends ScriptedTest {
    private final Steps put = new Steps();

    OldNodesTest() {
        put.put("memory", KEY);
    }

    @Test
    void aClusterOfRelease04IsRefusedAtOnceAndRunsNothing() {
        cluster.version = 3;
        TwinlogException error = failure(cluster.connect().runAsync(put));

        assertThat(error.code()).isEqualTo(ErrorCode.INCOMPATIBLE);
        assertThat(error).hasMessageContaining("upgrade the cluster to 0.7.0");
        assertThat(cluster.millis()).isLessThan(1000);
        assertThat(cluster.calls).isEmpty();
    }

    @Test
    void aCallWaitsForANodeOfRelease07ThatIsStarting() {
        cluster.version = 4;
        var outcome = cluster.connect().runAsync(put);
        cluster.pass(2000);
        cluster.version = Wire.LOWEST_VERSION;
        cluster.nextCall().done(7);

        assertThat(cluster.outcome(outcome).version().position()).isEqualTo(7);
    }
}
