package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.core.integrity.VerifyReport;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import picocli.CommandLine.Command;

@Command(
        description = "Compare every row and index entry on all nodes, while the cluster works. The exit code is 3 if"
                + " they differ, and 4 if a seat could not be compared.")
final class VerifyCommand extends ClientCommand {
    @Override
    int run(Twinlog db) {
        VerifyReport report = new Operator(db).verify().join();
        report(Records.json(report), tables(report) + "\n\n" + nodes(report));
        return switch (report.outcome()) {
            case SAME -> ExitCodes.OK;
            case NOT_COMPARED -> ExitCodes.REFUSED;
            case DIFFERS -> ExitCodes.NOT_MET;
        };
    }

    private static String tables(VerifyReport report) {
        TextTable text = new TextTable("TABLE", "STORAGE", "ROWS", "DIFFERS ON");
        for (VerifyReport.TableResult table : report.tables()) {
            text.add(
                    table.table(),
                    Json.label(table.storage()),
                    Long.toString(table.rows()),
                    table.differing().isEmpty() ? "-" : String.join(", ", table.differing()));
        }
        return text.take();
    }

    private static String nodes(VerifyReport report) {
        TextTable text = new TextTable("NODE", "DIVERGENCES", "RESULT");
        for (VerifyReport.NodeResult node : report.nodes()) {
            String detail = node.detail().isEmpty() ? "" : ": " + node.detail();
            text.add(node.node(), Long.toString(node.divergences()), Json.label(node.outcome()) + detail);
        }
        return text.take();
    }
}
