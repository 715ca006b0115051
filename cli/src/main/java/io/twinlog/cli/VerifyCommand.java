package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.Progress;
import io.twinlog.node.integrity.VerifyReport;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Records;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(
        description = "Compare every row and index entry on all nodes, while the cluster works. The exit code is 3 if"
                + " they differ, and 4 if a seat could not be compared.")
final class VerifyCommand extends ClientCommand {
    @Option(
            names = "--trust",
            paramLabel = "SEAT",
            description =
                    "End a tie: take this seat's rows for right in the tables that wait, and rebuild the nodes that differ from it.")
    private @Nullable String trusted;

    @Override
    int run(Twinlog db) {
        Operator operator = new Operator(db);
        VerifyReport report;
        try (Progress _ = new Progress(() -> "the nodes are reading their tables")) {
            report = (trusted == null ? operator.verify() : operator.verifyTrusting(trusted)).join();
        }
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
