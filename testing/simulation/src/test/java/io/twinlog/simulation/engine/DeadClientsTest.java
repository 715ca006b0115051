package io.twinlog.simulation.engine;

import static io.twinlog.simulation.world.Time.MILLISECOND;
import static io.twinlog.simulation.world.Time.SECOND;

import io.twinlog.client.Steps;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.simulation.SimulatedNode;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

/** Clients die before they confirm the large results of their disk commits. */
class DeadClientsTest extends EngineScenario {
    private static Steps fetch(int mebibytes, String note) {
        return steps(steps -> {
            many(mebibytes, _ -> steps.get(DISK, id("large")));
            steps.put(DISK, id(note)).quiet();
        });
    }

    private void letClientsDie(int calls, int... mebibytesOfEach) {
        run(steps -> steps.put(DISK, id("large").and("data", new byte[1_000_000])));
        cluster.runFor(2 * SECOND);
        for (int number = 0; number < mebibytesOfEach.length; number++) {
            int mebibytes = mebibytesOfEach[number];
            RawSession doomed = new RawSession(cluster, manager()).attach(100 + number);
            doomed.send(many(calls, call -> doomed.call(60_000, fetch(mebibytes, "job" + call))));
            cluster.runFor(500 * MILLISECOND);
            doomed.hangUp();
        }
    }

    @ParameterizedTest
    @ValueSource(ints = {1, 15})
    void modestWritesGoOn(int mebibytes) {
        Steps swap = steps(steps -> steps.put(DISK, id("modest").and("data", new byte[2000])));
        await(db.runAsync(swap));
        letClientsDie(30 / mebibytes, mebibytes, mebibytes, mebibytes);
        await(connectWithoutRetries().runAsync(swap));
    }

    @ParameterizedTest
    @ValueSource(strings = {"nothing", "two failovers", "a reset and a failover"})
    void theirRoomIsFreeAfterTwoMinutes(String meanwhile) {
        letClientsDie(1, 7, 15);
        if (meanwhile.contains("reset")) {
            reset();
        } else if (meanwhile.contains("two")) {
            SimulatedNode first = manager();
            first.kill();
            cluster.runFor(SECOND);
            first.start();
        }
        cluster.runFor(70 * SECOND);
        if (meanwhile.contains("failover")) {
            manager().kill();
            cluster.runFor(SECOND);
        }
        cluster.runFor(40 * SECOND);
        assertFails(connectWithoutRetries().runAsync(fetch(9, "live")), ErrorCode.OVERLOADED, "confirm");
        cluster.runFor(25 * SECOND);
        await(connectWithoutRetries().runAsync(fetch(9, "live")));
    }
}
