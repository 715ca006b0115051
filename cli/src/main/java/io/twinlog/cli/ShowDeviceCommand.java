package io.twinlog.cli;

import io.twinlog.broker.Inquiries;
import io.twinlog.client.Twinlog;
import io.twinlog.management.BanOperations.Ban;
import io.twinlog.management.DeviceOperations;
import io.twinlog.management.DeviceOperations.Connected;
import io.twinlog.management.DeviceReport;
import io.twinlog.server.json.Records;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        name = "show",
        description =
                "Say where a device is connected, whether it is banned, and why it was last refused or disconnected.")
final class ShowDeviceCommand extends BrokerCommand {
    @Parameters(paramLabel = "ID", description = "Its client ID.")
    String id = "";

    @Override
    int run(Twinlog db) {
        DeviceReport report = perform(db, DeviceOperations.SHOW, arguments("client", id));
        List<String> lines = new ArrayList<>();
        lines.add(id + ": " + describe(report.connected()));
        report.bans().forEach(ban -> lines.add(describe(ban)));
        lines.add("last refusal: " + describe(report.lastRefusal()));
        lines.add("last disconnection: " + describe(report.lastDisconnection()));
        lines.addAll(describe(report));
        return report(
                Records.json(report), lines.stream().map(TextTable::printable).collect(Collectors.joining("\n")));
    }

    private static String describe(@Nullable Connected device) {
        return device == null
                ? "not connected"
                : "connected to " + device.broker() + optional(" since ", device.connectedAt())
                        + optional(" as ", device.user()) + optional(" of ", device.tenant())
                        + optional(" from ", device.address());
    }

    private static String describe(Ban ban) {
        return "banned" + optional(" for the tenant ", ban.tenant()) + optional(" until ", ban.until())
                + optional(": ", ban.reason());
    }

    private static String describe(DeviceReport.@Nullable Event event) {
        return event == null
                ? "none remembered"
                : event.message() + " [" + event.reason() + "], at " + event.at() + " on " + event.broker() + " as "
                        + event.user() + optional(" from ", event.address());
    }

    /** Says what the report may lack. */
    private static List<String> describe(DeviceReport report) {
        List<String> lines = new ArrayList<>();
        boolean knowsNothing =
                report.connected() == null && report.lastRefusal() == null && report.lastDisconnection() == null;
        for (DeviceReport.Witness broker : report.brokers()) {
            if (broker.state() == Inquiries.State.GONE) {
                lines.add("the broker " + broker.name() + " is down or cut off, and may have had the device");
            } else if (broker.state() == Inquiries.State.SILENT) {
                lines.add("the broker " + broker.name() + " did not answer");
            } else if (knowsNothing) {
                lines.add("the broker " + broker.name() + " knows of nothing before its start at " + broker.since());
            }
        }
        return report.brokers().isEmpty() ? List.of("no broker of release 0.8.0 or later has joined") : lines;
    }

    private static String optional(String before, @Nullable String text) {
        return text == null ? "" : before + text;
    }
}
