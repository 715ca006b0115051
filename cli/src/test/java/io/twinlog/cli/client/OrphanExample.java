package io.twinlog.cli.client;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.Terms.arg;

import io.twinlog.client.Arguments;
import io.twinlog.client.Prepared;
import io.twinlog.client.RowStep;
import io.twinlog.client.Scan;
import io.twinlog.client.Steps;
import io.twinlog.client.Twinlog;

/** The recipe for disk rows whose memory owner has gone. */
final class OrphanExample {
    private OrphanExample() {}

    static void deleteOrphans(Twinlog db, long settledEpoch) {
        Steps steps = new Steps();
        RowStep owner = steps.get("queue_owners", with("queue", arg(0))).quiet();
        steps.when(owner.missing(), () -> steps.delete("queues", with("name", arg(0))));
        Prepared deleteIfOrphan = steps.prepare();

        Twinlog settled = db.inEpoch(settledEpoch);
        settled.reads()
                .list(Scan.of("queues"))
                .forEach(queue -> settled.run(deleteIfOrphan, Arguments.of(queue.getString("name"))));
    }
}
