package io.twinlog.simulation.engine;

import static io.twinlog.client.Columns.with;
import static io.twinlog.simulation.world.Time.SECOND;
import static org.assertj.core.api.Assertions.assertThat;

import io.twinlog.client.Steps;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.wire.FrameWriter;
import java.util.Arrays;
import org.junit.jupiter.api.Test;

/** A client's pings wait behind its long frame, and it gives up a node that is silent for three seconds. */
class NarrowLineTest extends EngineScenario {
    private static final int PIECE_BYTES = 10_000;

    @Test
    void aNodeIsNotSilentWhileALongFrameArrives() {
        RawSession caller = new RawSession(cluster, manager()).attach(7);
        Steps steps = new Steps();
        steps.put(DISK, with("id", "x".repeat(50 * PIECE_BYTES)));
        Request.Call call = caller.call(60_000, steps);
        byte[] frame = new FrameWriter().add(call).finish().toByteArray();

        for (int piece = 0, heard = caller.replies.size(); piece < 50; piece++) {
            caller.sendBytes(Arrays.copyOfRange(frame, piece * PIECE_BYTES, (piece + 1) * PIECE_BYTES));
            cluster.runFor(SECOND / 10);
            if (piece % 5 == 4) {
                assertThat(caller.replies).hasSizeGreaterThan(heard);
                heard = caller.replies.size();
            }
        }
        caller.sendBytes(Arrays.copyOfRange(frame, 50 * PIECE_BYTES, frame.length));
        cluster.await("an answer", () -> caller.answerTo(call).isPresent());
    }
}
