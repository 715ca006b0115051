package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.FeatureStatus;
import io.twinlog.cluster.LinkStatus;
import io.twinlog.node.integrity.IntegrityStatus;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.admin.SiteStatus;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;

@Command(description = "Show the cluster as one node sees it. The exit code is 4 if that node is not ready.")
final class StatusCommand extends ClientCommand {
    @Override
    int run(Twinlog db) {
        NodeStatus status = new Operator(db).status().join();
        report(Records.json(status), summary(status) + "\n\n" + seats(status));
        return status.ready() ? ExitCodes.OK : ExitCodes.REFUSED;
    }

    private static String summary(NodeStatus status) {
        NodeStatus.LockManager manager = status.lockManager();
        NodeStatus.Reset reset = status.reset();
        NodeStatus.Memory memory = status.memory();
        String replica = status.replicaSource() == null ? "" : ", a read replica of " + status.replicaSource();
        long up = status.seats().stream().filter(NodeStatus::isUp).count();
        long running = status.seats().stream()
                .filter(seat -> seat.contact() == ClusterStatus.Contact.HEARD)
                .count();
        TextTable text =
                new TextTable("Seen from", status.node() + (status.ready() ? ", ready" : ", NOT ready") + replica);
        if (!status.waitingFor().isEmpty()) {
            text.add("Waiting", status.waitingFor());
        }
        text.add("Cluster", status.clusterId());
        SiteStatus site = status.site();
        if (site != null && (site.otherSite() != null || !site.role().equals(SiteStatus.PRIMARY))) {
            text.add("Site", site.describe());
        }
        text.add(
                "Lock manager", manager == null ? "none" : manager.node() + ", registration " + manager.registration());
        text.add("Epoch", status.epoch() + (reset == null ? "" : ", since " + reset.at() + ": " + reset.cause()));
        text.add(
                "Seats",
                "%d of %d running%s; %s"
                        .formatted(
                                running,
                                status.seats().size(),
                                running > up ? ", " + up + " of them voting" : "",
                                status.mayLoseOne() ? "one more node may go down" : "NO more nodes may go down"));
        status.troubleBySeat().forEach((seat, trouble) -> text.add("Seat " + seat, trouble));
        addLinks(status.links(), text);
        if (status.restartObstacle() != null) {
            text.add("Do not restart", status.restartObstacle());
        }
        if (status.certificateExpiresAt() != null) {
            text.add("Certificate", "until " + status.certificateExpiresAt());
        }
        FeatureStatus features = status.features();
        String held =
                features.heldBackBy().isEmpty() ? "" : ", held back by " + String.join(", ", features.heldBackBy());
        text.add("Feature level", features.level() + " of " + features.highest() + held);
        IntegrityStatus integrity = status.integrity();
        if (integrity.divergences() > 0) {
            text.add(
                    "DIVERGED",
                    "rebuilds: " + integrity.divergences() + ", the last because " + integrity.lastDivergence());
        }
        if (!integrity.waitingFor().isEmpty()) {
            text.add("IN DOUBT", integrity.waitingFor());
        } else if (integrity.disputed()) {
            text.add("DISPUTED", "this node differs from another, and no majority settles it; run 'twinlog verify'");
        }
        if (!status.outgoingSeats().isEmpty()) {
            text.add("Seats change", "from " + String.join(", ", status.outgoingSeats()));
        }
        text.add(
                "Memory, MiB",
                "tables %d of %d, log %d, history %d, cache %d, heap %d"
                        .formatted(
                                memory.tableBytes() >> 20,
                                memory.tableLimitBytes() >> 20,
                                memory.logBytes() >> 20,
                                memory.historyBytes() >> 20,
                                memory.cacheBytes() >> 20,
                                memory.heapBytes() >> 20));
        NodeStatus.Disk disk = status.disk();
        if (disk != null) {
            text.add(
                    "Disk",
                    "%s used, %s free of %s"
                            .formatted(
                                    Amounts.bytes(disk.usedBytes()),
                                    Amounts.bytes(disk.freeBytes()),
                                    Amounts.bytes(disk.totalBytes())));
        }
        text.add(
                "Backups",
                status.backupAgeSeconds().isEmpty()
                        ? "none"
                        : status.backupAgeSeconds().entrySet().stream()
                                .map(age -> age.getKey() + " " + Amounts.age(1000 * age.getValue()) + " old")
                                .collect(Collectors.joining(", ")));
        List<ClusterStatus.SeatStatus> told = status.seats().stream()
                .filter(seat -> seat.tableLimitBytes() > 0)
                .toList();
        if (told.stream()
                        .map(ClusterStatus.SeatStatus::tableLimitBytes)
                        .distinct()
                        .count()
                > 1) {
            text.add(
                    "Memory differs",
                    told.stream()
                            .map(seat -> seat.name() + " " + (seat.tableLimitBytes() >> 20))
                            .collect(Collectors.joining(", ", "MiB for tables: ", "; the smallest holds for all")));
        }
        return text.take();
    }

    private static void addLinks(LinkStatus links, TextTable text) {
        Map<String, String> seatsByRack = new TreeMap<>();
        new TreeMap<>(links.racks())
                .forEach((seat, rack) -> seatsByRack.merge(rack, seat, (all, next) -> all + " " + next));
        if (!seatsByRack.isEmpty()) {
            text.add(
                    "Racks",
                    seatsByRack.entrySet().stream()
                                    .map(rack -> rack.getKey() + ": " + rack.getValue())
                                    .collect(Collectors.joining(", "))
                            + (links.mayLoseRack() ? "; any one rack may go down" : "; NOT every rack may go down"));
        }
        if (links.delivery() != null) {
            text.add("Delivery", links.delivery());
        }
    }

    private static String seats(NodeStatus status) {
        TextTable text = new TextTable("SEAT", "ADDRESS", "CONTACT", "DISK GROUP", "LAG", "MEMORY GROUP", "LAG");
        for (ClusterStatus.SeatStatus seat : status.seats()) {
            boolean heard = seat.contact() == ClusterStatus.Contact.HEARD;
            text.add(
                    seat.name(),
                    seat.address(),
                    Json.label(seat.contact()),
                    Json.label(seat.disk()),
                    heard ? Long.toString(seat.diskLag()) : "-",
                    Json.label(seat.memory()),
                    heard ? Long.toString(seat.memoryLag()) : "-");
        }
        return text.take();
    }
}
