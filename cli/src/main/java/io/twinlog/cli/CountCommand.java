package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.server.json.ResultWriter;
import picocli.CommandLine.Command;

@Command(description = "Count the rows that a scan would list. Over 50,000 are counted in several transactions.")
final class CountCommand extends RangeCommand {
    @Override
    int run(Twinlog db) {
        long count = reads(db).count(scanOf(db.tables().schema().table(tableName)));
        return report(
                ResultWriter.answer(db.epoch(), json -> json.writeNumberField("count", count)), Long.toString(count));
    }
}
