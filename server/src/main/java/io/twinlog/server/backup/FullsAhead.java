package io.twinlog.server.backup;

import io.twinlog.server.backup.RestorePlan.Full;
import io.twinlog.transactions.state.UnsettledCommit;
import java.io.IOException;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.List;
import java.util.Optional;
import java.util.stream.Collectors;

/**
 * The full backups that hold commits beyond a folder's changes. One that was there before the follower last caught up is of a
 * history that the cluster has lost. Only the follower can know that, so it stores their {@link #marks}.
 */
record FullsAhead(List<Full> fulls) {
    /** No more fit in a header, so the last stands for all the rest. */
    private static final int MOST_MARKS = 6;

    static FullsAhead of(List<Full> candidates, List<Stretch> stretches) throws IOException {
        List<Full> ahead = new ArrayList<>();
        for (Full full : candidates) {
            if (stretches.getLast().endsBefore(full.position()) && !isAmong(full, stretches)) {
                ahead.add(full);
            }
        }
        return new FullsAhead(ahead);
    }

    private static boolean isAmong(Full full, List<Stretch> stretches) throws IOException {
        for (Stretch stretch : stretches.subList(0, stretches.size() - 1)) {
            if (stretch.placeAfter(full.position().settled(), full.position().unsettledCommits())
                    .isPresent()) {
                return true;
            }
        }
        return false;
    }

    List<Integer> marks() {
        List<Integer> marks = marksOf(fulls);
        if (marks.size() > MOST_MARKS) {
            List<Integer> rest = marks.subList(MOST_MARKS - 1, marks.size());
            int sum = sumOf(rest);
            rest.clear();
            marks.add(sum);
        }
        return marks;
    }

    private static List<Integer> marksOf(List<Full> fulls) {
        return fulls.stream()
                .sorted(Comparator.comparing(Full::version))
                .map(FullsAhead::markOf)
                .distinct()
                .collect(Collectors.toCollection(ArrayList::new));
    }

    private static int sumOf(List<Integer> marks) {
        return marks.stream().reduce(0, Integer::sum);
    }

    private static int markOf(Full full) {
        return Long.hashCode(full.position().settled().chain())
                + full.position().unsettledCommits()
                + full.position().unsettled().stream()
                        .mapToInt(UnsettledCommit::checksum)
                        .sum();
    }

    /** Those that have come since the marks were made. Empty if too many were lost to tell. */
    Optional<List<Full>> since(List<Integer> marks) {
        List<Full> unmarked =
                fulls.stream().filter(full -> !marks.contains(markOf(full))).toList();
        if (unmarked.isEmpty() || marks.size() < MOST_MARKS) {
            return Optional.of(unmarked);
        }
        return sumOf(marksOf(unmarked)) == marks.getLast() ? Optional.of(List.of()) : Optional.empty();
    }
}
