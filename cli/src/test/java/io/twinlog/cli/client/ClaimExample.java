package io.twinlog.cli.client;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.memoryTable;
import static io.twinlog.client.Terms.arg;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.Result;
import io.twinlog.client.RowStep;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;

/** The manual's first example. */
final class ClaimExample {
    private ClaimExample() {}

    static String displacedOwner(String addresses) {
        try (Twinlog db = Twinlog.connect(addresses)) {
            db.tables().create(memoryTable("clients").key("id", STRING).column("owner", STRING));

            Steps steps = new Steps();
            RowStep previous = steps.put("clients", with("id", arg(0)).and("owner", arg(1)));
            Prepared claim = steps.prepare();

            db.run(claim, Arguments.of("dev-1", "conn-8"));
            Result result = db.run(claim, Arguments.of("dev-1", "conn-9"));
            return result.row(previous).orElseThrow().getString("owner"); // "conn-8"
        }
    }
}
