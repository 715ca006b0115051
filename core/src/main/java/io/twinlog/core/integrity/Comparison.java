package io.twinlog.core.integrity;

import io.twinlog.core.state.TableRef;
import io.twinlog.protocol.Storage;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;

/** Judges the nodes' findings, table by table. */
final class Comparison {
    private final List<String> seats;
    private final Map<String, Note.Findings> findings;
    private final Map<Integer, String> names;
    private final List<VerifyReport.TableResult> tables = new ArrayList<>();

    /** For each node, the tables in which a majority of the seats agrees against it. */
    private final Map<String, List<TableRef>> outvoted = new HashMap<>();

    /** Whether the seats whose disks are right in every table are a majority, which could go on without the rest and rebuild them. */
    private final boolean mayGiveUpDisks;

    /** @param names those of tables and indexes, by id */
    Comparison(List<String> seats, Map<String, Note.Findings> findings, Map<Integer, String> names) {
        this.seats = seats;
        this.findings = findings;
        this.names = names;
        findings.values().stream()
                .flatMap(node -> node.tallies().keySet().stream())
                .distinct()
                .sorted(Comparator.comparingInt(TableRef::id))
                .forEach(this::compare);
        List<String> right = findings.entrySet().stream()
                .filter(node -> node.getValue().stage() == Note.Stage.FINISHED && !hasWrongDisk(node.getKey()))
                .map(Map.Entry::getKey)
                .toList();
        mayGiveUpDisks = seatsAmong(right) > seats.size() / 2;
    }

    private boolean hasWrongDisk(String node) {
        return outvoted.getOrDefault(node, List.of()).stream().anyMatch(TableRef::onDisk);
    }

    private void compare(TableRef table) {
        Map<Tally, List<String>> groups = new LinkedHashMap<>();
        findings.forEach((node, found) -> {
            if (found.stage() == Note.Stage.FINISHED && (!table.onDisk() || seats.contains(node))) {
                groups.computeIfAbsent(found.tallies().getOrDefault(table, Tally.EMPTY), _ -> new ArrayList<>())
                        .add(node);
            }
        });
        if (groups.isEmpty()) {
            return;
        }
        Map.Entry<Tally, List<String>> largest =
                Collections.max(groups.entrySet(), Comparator.comparingLong(group -> seatsAmong(group.getValue())));
        boolean majority = seatsAmong(largest.getValue()) > seats.size() / 2;
        List<String> differing = groups.values().stream()
                .filter(group -> groups.size() > 1 && !(majority && group.equals(largest.getValue())))
                .flatMap(List::stream)
                .sorted()
                .toList();
        if (majority) {
            differing.forEach(node ->
                    outvoted.computeIfAbsent(node, _ -> new ArrayList<>()).add(table));
        }
        tables.add(new VerifyReport.TableResult(
                names.getOrDefault(table.id(), "(table " + table.id() + ")"),
                table.onDisk() ? Storage.DISK : Storage.MEMORY,
                largest.getKey().rows(),
                differing));
    }

    private long seatsAmong(List<String> nodes) {
        return nodes.stream().filter(seats::contains).count();
    }

    /** The tables for which the node is to be rebuilt. */
    List<TableRef> outvotedIn(String node) {
        return outvoted.getOrDefault(node, List.of()).stream()
                .filter(table -> mayGiveUpDisks || !table.onDisk())
                .toList();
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

    private VerifyReport.NodeResult resultOf(String node, String unfinished) {
        Note.Findings found = findings.get(node);
        if (found == null) {
            return new VerifyReport.NodeResult(node, VerifyReport.Outcome.NOT_COMPARED, "it did not answer", 0);
        }
        boolean differs = found.stage() == Note.Stage.DIVERGED
                || tables.stream().anyMatch(table -> table.differing().contains(node));
        String detail = switch (found.stage()) {
            case READING -> unfinished;
            case SPOILED -> "it was catching up, or its tables were replaced";
            case DIVERGED -> "its checksum differed from a majority's, and it is being rebuilt";
            case FINISHED -> {
                if (!mayGiveUpDisks && hasWrongDisk(node)) {
                    yield "it differs from a majority, but its disk is not rebuilt, since too few seats are right in every"
                            + " table. Restore a backup that one of those serves";
                } else if (outvoted.containsKey(node)) {
                    yield "it differs from a majority, and is being rebuilt";
                }
                yield differs ? "the nodes differ and no majority agrees, so none is rebuilt" : "";
            }
        };
        VerifyReport.Outcome outcome = differs
                ? VerifyReport.Outcome.DIFFERS
                : detail.isEmpty() ? VerifyReport.Outcome.SAME : VerifyReport.Outcome.NOT_COMPARED;
        return new VerifyReport.NodeResult(node, outcome, detail, found.divergences());
    }
}
