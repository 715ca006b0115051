package io.twinlog.server.activity;

import io.twinlog.node.activity.Sample;
import io.twinlog.node.activity.Samples;
import io.twinlog.server.activity.Load.Subject;
import io.twinlog.server.activity.Load.Sums;
import io.twinlog.transactions.execute.RunOutline.Kind;
import io.twinlog.transactions.execute.RunOutline.Use;
import java.util.List;
import java.util.Map;
import java.util.function.Function;

/**
 * Who has made the most work in the last seconds.
 *
 * @param missing why a node's calls are left out, by its name
 */
public record Top(
        Load total,
        List<Load> credentials,
        List<Load> clients,
        List<Load> programs,
        List<Load> tables,
        List<Load> keys,
        Map<String, String> missing) {
    public static final int MOST_LINES = 100;

    /** A key that was drawn less often may be any of millions. */
    private static final int LEAST_SAMPLES_OF_A_KEY = 3;

    /** As a workspace counts it: the row is found, and then written. */
    private static final int WORK_OF_A_WRITE = 5;

    static Top of(Samples.Window window, Viewer viewer) {
        Tally tally = new Tally(viewer);
        window.forEach(sample -> {
            if (viewer.sees(sample.origin())) {
                tally.add(sample, sample.weight() / window.seconds());
            }
        });
        return new Top(
                tally.total,
                tally.credentials.busiest(MOST_LINES, 1),
                tally.clients.busiest(MOST_LINES, 1),
                tally.programs.busiest(MOST_LINES, 1),
                tally.tables.busiest(MOST_LINES, 1),
                tally.keys.busiest(MOST_LINES, LEAST_SAMPLES_OF_A_KEY),
                Map.of());
    }

    static Top merge(List<Top> ofNodes, Map<String, String> missing, int limit) {
        Function<Function<Top, List<Load>>, List<Load>> merged = list -> new Sums()
                .addAll(ofNodes.stream()
                        .flatMap(top -> list.apply(top).stream())
                        .toList())
                .busiest(limit, 1);
        return new Top(
                ofNodes.stream().map(Top::total).reduce(Load.NONE, Load::plus),
                merged.apply(Top::credentials),
                merged.apply(Top::clients),
                merged.apply(Top::programs),
                merged.apply(Top::tables),
                merged.apply(Top::keys),
                missing);
    }

    private static final class Tally {
        final Sums credentials = new Sums();
        final Sums clients = new Sums();
        final Sums programs = new Sums();
        final Sums tables = new Sums();
        final Sums keys = new Sums();
        Load total = Load.NONE;
        private final Viewer viewer;

        Tally(Viewer viewer) {
            this.viewer = viewer;
        }

        /** @param rate of the runs that it stands for */
        void add(Sample sample, double rate) {
            String credential = sample.origin().credential();
            // A call that runs again has done its steps once, but its work each time.
            double calls = sample.isFirst() ? rate : 0;
            double lockWaits = sample.waitedForLock() ? rate : 0;
            double work = rate * sample.work();
            List<Use> uses = sample.outline().uses();
            double ranges = stepsOf(uses, Kind.RANGE);
            double rowWork = stepsOf(uses, Kind.READ) + WORK_OF_A_WRITE * stepsOf(uses, Kind.WRITE);
            double workOfRange = ranges == 0 ? 0 : Math.max(1, (sample.work() - rowWork) / ranges);
            double scale = work / Math.max(1, rowWork + ranges * workOfRange);
            for (Use use : uses) {
                double steps = calls * use.steps();
                double share = scale * use.steps();
                Load load = switch (use.kind()) {
                    case READ -> new Load(Subject.ALL, steps, steps, 0, 0, 0, share, 1);
                    case WRITE -> new Load(Subject.ALL, steps, 0, steps, 0, lockWaits, share * WORK_OF_A_WRITE, 1);
                    case RANGE -> new Load(Subject.ALL, steps, 0, 0, steps, 0, share * workOfRange, 1);
                };
                tables.add(load.as(new Subject(null, null, null, null, use.table(), null)));
                if (!use.key().isEmpty() && viewer.seesKeysOf(use.table())) {
                    keys.add(load.as(new Subject(credential, null, null, null, use.table(), use.key())));
                }
            }
            Load run = new Load(
                    Subject.ALL,
                    calls,
                    calls * stepsOf(uses, Kind.READ),
                    calls * stepsOf(uses, Kind.WRITE),
                    calls * ranges,
                    lockWaits,
                    work,
                    1);
            total = total.plus(run);
            credentials.add(run.as(new Subject(credential, null, null, null, null, null)));
            programs.add(
                    run.as(new Subject(credential, null, null, sample.outline().program(), null, null)));
            if (sample.origin().connection() != 0) {
                String client = viewer.clientOf(sample.origin());
                clients.add(
                        run.as(new Subject(credential, client, sample.origin().address(), null, null, null)));
            }
        }

        private static double stepsOf(List<Use> uses, Kind kind) {
            return uses.stream()
                    .filter(use -> use.kind() == kind)
                    .mapToDouble(Use::steps)
                    .sum();
        }
    }
}
