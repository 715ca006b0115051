package io.twinlog.bench;

import io.twinlog.bench.load.Findings;
import io.twinlog.client.Options;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.server.admin.Operator;
import java.util.concurrent.CompletionException;
import java.util.function.Consumer;

/** Ends a run as {@code twinlog verify} would. */
public final class NodeComparison {
    private NodeComparison() {}

    public static VerifyReport run(Options cluster) {
        try (Twinlog db = cluster.connect()) {
            return new Operator(db).verify().join();
        }
    }

    /**
     * Counts each node that differs, or ever has, as a wrong answer. A benchmark may leave nodes stopped, lack the right to
     * verify, or measure an older release, so what could not be compared is only mentioned.
     */
    public static void check(Options cluster, Findings wrongAnswers, Consumer<String> progress) {
        progress.accept("Comparing the nodes");
        try {
            for (VerifyReport.NodeResult node : run(cluster).nodes()) {
                if (node.outcome() == VerifyReport.Outcome.DIFFERS || node.divergences() > 0) {
                    wrongAnswers.add(node.node() + " has diverged from the other nodes");
                } else if (node.outcome() == VerifyReport.Outcome.NOT_COMPARED) {
                    progress.accept(node.node() + " was not compared: " + node.detail());
                }
            }
        } catch (CompletionException refused) {
            progress.accept("The nodes were not compared: "
                    + TwinlogException.unwrap(refused).getMessage());
        }
    }
}
