package io.twinlog.simulation.checks;

import io.twinlog.node.integrity.IntegrityStatus;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.simulation.SimulatedCluster;
import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;

/** No fault of a seeded run makes nodes diverge. One that thinks so has found a bug, which its rebuilding would hide. */
public final class NoFalseAlarm implements SimulatedNode.Observer {
    private static final int ATTEMPTS = 5;

    @Override
    public void started(Life life) {}

    @Override
    public void passEnded(Life life) {
        IntegrityStatus status = life.node().integrity().status();
        if (status.divergences() > 0 || status.disputed()) {
            throw new AssertionError("divergence: " + life.machine() + " reports " + status);
        }
    }

    @Override
    public void died(Life life) {}

    /** Starts a full comparison if some node can, whatever is broken just now. */
    public static void verifyInPassing(SimulatedCluster cluster) {
        cluster.findLeader()
                .map(SimulatedNode::life)
                .ifPresent(life -> life.task().deliver(() -> {
                    if (life.node().cluster().leadership() != 0) {
                        life.node().integrity().verify(NoFalseAlarm::expectNoDifference);
                    }
                }));
    }

    /** For a healed cluster. A node with a tiny window may still need a copy now and then, which spoils an attempt. */
    public static void verifyAtRest(SimulatedCluster cluster) {
        for (int attempt = 1; ; attempt++) {
            VerifyReport report = cluster.verify();
            expectNoDifference(report);
            if (report.flawless()) {
                return;
            }
            if (attempt == ATTEMPTS) {
                throw new AssertionError("no progress: some node is never compared: " + report.nodes());
            }
        }
    }

    private static void expectNoDifference(VerifyReport report) {
        if (report.outcome() == VerifyReport.Outcome.DIFFERS) {
            throw new AssertionError("divergence: " + report);
        }
    }
}
