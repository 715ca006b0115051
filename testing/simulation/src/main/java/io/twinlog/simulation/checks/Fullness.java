package io.twinlog.simulation.checks;

import io.twinlog.simulation.SimulatedNode;
import io.twinlog.simulation.SimulatedNode.Life;

/** Notices when some node's memory tables are so full that a page of an index's build may find no room. */
public final class Fullness implements SimulatedNode.Observer {
    private boolean seen;

    /** Whether that has been so since the last call. */
    public boolean takeSeen() {
        boolean before = seen;
        seen = false;
        return before;
    }

    @Override
    public void started(Life life) {}

    @Override
    public void passEnded(Life life) {
        long limit = life.machine().settings().engine().tableBytes();
        seen |= life.node().engine().memory().tables().store().usedBytes() > limit / 4 * 3;
    }

    @Override
    public void died(Life life) {}
}
