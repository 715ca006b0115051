package io.twinlog.node.integrity;

import io.twinlog.transactions.state.Disputes;
import io.twinlog.transactions.state.Disputes.Dispute;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Collection;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;

/** Judges the nodes' findings, table by table. */
final class Comparison {
    /**
     * What is known beside the findings.
     *
     * @param trusted the seat that the operator calls right in the standing disputes that nothing else decides
     * @param mayLoseOne whether the cluster goes on if one more seat gives up its disk
     */
    record Terms(
            List<String> seats,
            String lockManager,
            Disputes standing,
            @Nullable String trusted,
            boolean mayLoseOne,
            List<String> diskVoters) {}

    private final Terms terms;
    private final List<String> seats;
    private final Map<String, ChecksumMessage.Findings> findings;
    private final Map<TableRef, String> names;
    private final List<String> compared;
    private final List<VerifyReport.TableResult> tables = new ArrayList<>();
    private final List<Dispute> disputes = new ArrayList<>();

    /** For each node, the tables in which it differs from the right seats. */
    private final Map<String, List<TableRef>> outvoted = new HashMap<>();

    /** For each node that holds a table with no known right rows, who agrees with whom there. */
    private final Map<String, String> undecided = new HashMap<>();

    /** The seats that were compared, and are outvoted in no table. */
    private final List<String> sound;

    private final List<String> rebuilt;

    Comparison(Terms terms, Map<String, ChecksumMessage.Findings> findings, Map<TableRef, String> names) {
        this.terms = terms;
        this.seats = terms.seats();
        this.findings = findings;
        this.names = names;
        compared = finished().map(ChecksumMessage.Findings::node).toList();
        Stream.concat(
                        finished().flatMap(node -> node.digests().keySet().stream()),
                        terms.standing().all().stream().map(Dispute::table).filter(names::containsKey))
                .distinct()
                .sorted(Comparator.comparingInt(TableRef::id))
                .forEach(this::compare);
        sound = seatsAmong(compared).stream()
                .filter(seat -> !outvoted.containsKey(seat))
                .toList();
        rebuilt = chooseSeatsToRebuild();
    }

    private Stream<ChecksumMessage.Findings> finished() {
        return findings.values().stream().filter(found -> found.stage() == ChecksumMessage.Stage.FINISHED);
    }

    private List<String> seatsAmong(List<String> nodes) {
        return nodes.stream().filter(seats::contains).toList();
    }

    private void compare(TableRef table) {
        Map<RowDigest, List<String>> sides = new LinkedHashMap<>();
        ChecksumVote<RowDigest> vote = new ChecksumVote<>(seats.size());
        finished()
                .filter(found -> !table.onDisk() || seats.contains(found.node()))
                .forEach(found -> {
                    RowDigest digest = found.digests().getOrDefault(table, RowDigest.EMPTY);
                    sides.computeIfAbsent(digest, _ -> new ArrayList<>()).add(found.node());
                    if (seats.contains(found.node())) {
                        vote.add(digest, table.onDisk() ? found.diskOrigin() : found.memoryOrigin());
                    }
                });
        // A dropped table's dispute is over, but rows that strayed into no table must still be decided.
        Dispute before = names.containsKey(table) || vote.isSplit()
                ? terms.standing().about(table).orElse(null)
                : null;
        if (sidesWith(seats, sides).isEmpty()) {
            Optional.ofNullable(before).ifPresent(disputes::add);
            return;
        }
        List<String> knownRight = before == null ? seats : before.tied() ? List.of() : seatsAmong(before.nodes());
        List<RowDigest> candidates = sidesWith(knownRight, sides);
        // If all the seats that were right are absent, the rest must not outvote them.
        boolean awaited = candidates.isEmpty() && !knownRight.isEmpty();
        RowDigest right = candidates.size() == 1
                ? candidates.getFirst()
                : awaited ? null : vote.winner().orElse(null);
        if (right == null && before != null && terms.trusted() != null) {
            right = sidesWith(List.of(terms.trusted()), sides).stream()
                    .findFirst()
                    .orElse(null);
        }

        List<String> agreeing = right == null ? List.of() : Objects.requireNonNull(sides.get(right));
        List<String> differing = sides.values().stream()
                .flatMap(List::stream)
                .filter(node -> !agreeing.contains(node))
                .sorted()
                .toList();
        String name = TableNames.find(names, table);
        if (right == null) {
            disputes.add(awaited && before != null ? before : new Dispute(table, true, compared));
            differing.forEach(node -> undecided.putIfAbsent(node, "in " + name + ", " + describe(sides)));
        } else {
            differing.forEach(node ->
                    outvoted.computeIfAbsent(node, _ -> new ArrayList<>()).add(table));
            if (vote.isSplit() || (before != null && !vote.isComplete())) {
                disputes.add(new Dispute(table, false, before == null ? agreeing : stillRight(before, differing)));
            }
        }
        RowDigest shown =
                right != null ? right : Collections.max(sides.keySet(), Comparator.comparingInt(vote::seatsFor));
        tables.add(new VerifyReport.TableResult(name, table.storage(), shown.rows(), differing));
    }

    /**
     * Only a later comparison lets replicas back to a disk table. By then no row from a wrong disk is on its way into
     * their caches.
     */
    private List<String> stillRight(Dispute before, List<String> differing) {
        return Stream.concat(compared.stream(), before.tied() ? Stream.empty() : before.nodes().stream())
                .filter(node -> !differing.contains(node))
                .distinct()
                .sorted()
                .toList();
    }

    private static List<RowDigest> sidesWith(Collection<String> nodes, Map<RowDigest, List<String>> sides) {
        return sides.entrySet().stream()
                .filter(side -> !Collections.disjoint(side.getValue(), nodes))
                .map(Map.Entry::getKey)
                .toList();
    }

    private static String describe(Map<RowDigest, List<String>> sides) {
        return sides.entrySet().stream()
                .map(side -> String.join(" and ", side.getValue()) + " with "
                        + side.getKey().rows() + " rows")
                .collect(Collectors.joining(" against "));
    }

    /**
     * A rebuild drops all of a seat's tables, so none begins while any table is undecided. Unless the sound seats can go
     * on alone, disks are given up one at a time, and a wrong lock manager first gives up its lead.
     */
    private List<String> chooseSeatsToRebuild() {
        List<String> wrong = seats.stream().filter(outvoted::containsKey).toList();
        if (!undecided.isEmpty() || sound.isEmpty()) {
            return List.of();
        } else if (sound.stream().filter(terms.diskVoters()::contains).count() > seats.size() / 2) {
            // A seat that has just been rebuilt is right before it votes again.
            return wrong;
        } else if (wrong.contains(terms.lockManager())) {
            return terms.mayLoseOne() || !hasWrongDisk(terms.lockManager()) ? List.of(terms.lockManager()) : List.of();
        }
        return Stream.concat(
                        wrong.stream().filter(seat -> !hasWrongDisk(seat)),
                        wrong.stream().filter(this::hasWrongDisk).limit(terms.mayLoseOne() ? 1 : 0))
                .toList();
    }

    private boolean hasWrongDisk(String node) {
        return outvoted.getOrDefault(node, List.of()).stream().anyMatch(TableRef::onDisk);
    }

    /** The tables for which the node is to be rebuilt now. */
    List<TableRef> outvotedIn(String node) {
        return rebuilt.contains(node) || !seats.contains(node) ? outvoted.getOrDefault(node, List.of()) : List.of();
    }

    /** Those that stand after this comparison. */
    Disputes disputes() {
        return new Disputes(List.copyOf(disputes));
    }

    /** What it shows, once its disputes are recorded. */
    ChecksumMessage.Scope scope() {
        if (compared.containsAll(seats) && disputes.isEmpty()) {
            return ChecksumMessage.Scope.CLEAN;
        }
        return seatsAmong(compared).size() > seats.size() / 2
                ? ChecksumMessage.Scope.RECORDED
                : ChecksumMessage.Scope.PARTIAL;
    }

    /** @param unfinished what to say of a node that was still reading */
    VerifyReport report(String unfinished) {
        List<VerifyReport.NodeResult> nodes = Stream.concat(seats.stream(), findings.keySet().stream())
                .distinct()
                .map(node -> resultOf(node, unfinished))
                .toList();
        VerifyReport.Outcome worst = Collections.max(
                nodes.stream().map(VerifyReport.NodeResult::outcome).toList());
        return new VerifyReport(worst, nodes, List.copyOf(tables));
    }

    private String fateOf(String node) {
        if (!outvotedIn(node).isEmpty()) {
            return "it differs from the right seats, and is being rebuilt";
        } else if (undecided.containsKey(node)) {
            return "no majority of independent copies agrees (" + undecided.get(node) + "), so none is rebuilt."
                    + " Bring back any absent seat, or name the right one with --trust";
        } else if (!outvoted.containsKey(node)) {
            return "";
        }
        return "it differs from the right seats, but is not rebuilt "
                + (sound.isEmpty()
                        ? "since no seat is right in every table"
                        : "until every table is decided and the cluster can spare its vote");
    }

    private VerifyReport.NodeResult resultOf(String node, String unfinished) {
        ChecksumMessage.Findings found = findings.get(node);
        if (found == null) {
            String why = unfinished.equals(VerifyReport.FAILOVER) ? unfinished : "it did not answer";
            return new VerifyReport.NodeResult(node, VerifyReport.Outcome.NOT_COMPARED, why, 0);
        }
        boolean differs = found.stage() == ChecksumMessage.Stage.DIVERGED
                || tables.stream().anyMatch(table -> table.differing().contains(node));
        String detail = switch (found.stage()) {
            case READING -> unfinished;
            case SPOILED -> VerifyReport.CATCHING_UP;
            case DIVERGED -> "its checksum differed from a majority's, and it is being rebuilt";
            case FINISHED -> fateOf(node);
        };
        VerifyReport.Outcome outcome = differs
                ? VerifyReport.Outcome.DIFFERS
                : detail.isEmpty() ? VerifyReport.Outcome.SAME : VerifyReport.Outcome.NOT_COMPARED;
        return new VerifyReport.NodeResult(node, outcome, detail, found.divergences());
    }
}
