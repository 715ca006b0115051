package io.twinlog.node.integrity;

import io.twinlog.protocol.Storage;
import java.util.List;
import java.util.Set;

/**
 * The result of a full comparison.
 *
 * @param outcome the worst of any node
 * @param tables every table and index that has rows on some node, or is a memory table
 */
public record VerifyReport(Outcome outcome, List<NodeResult> nodes, List<TableResult> tables) {
    static final String FAILOVER = "the lock manager changed";
    static final String CATCHING_UP = "it was catching up, or its tables were replaced";

    /** The outcomes are in order from best to worst. */
    public enum Outcome {
        SAME,
        NOT_COMPARED,
        DIFFERS
    }

    /**
     * @param detail why the outcome is not {@link Outcome#SAME}, and otherwise empty
     * @param divergences how often this node had already been found to differ, since its process started
     */
    public record NodeResult(String node, Outcome outcome, String detail, long divergences) {}

    /**
     * @param rows on most nodes. Those of a memory table are counted over the time that the comparison took.
     * @param differing the nodes that differ from a majority of the seats, or all of them if there is no majority
     */
    public record TableResult(String table, Storage storage, long rows, List<String> differing) {}

    /** Whether every node was compared and is the same, and none has differed since it started. */
    public boolean flawless() {
        return outcome == Outcome.SAME && nodes.stream().allMatch(node -> node.divergences() == 0);
    }

    /** Whether it found nothing, and a failover or a node that is on its way back left it incomplete. Another may succeed. */
    public boolean cutShort() {
        return outcome == Outcome.NOT_COMPARED
                && nodes.stream().map(NodeResult::detail).anyMatch(Set.of(FAILOVER, CATCHING_UP)::contains);
    }
}
