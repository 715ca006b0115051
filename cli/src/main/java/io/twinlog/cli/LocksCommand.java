package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.node.replica.EngineStatus;
import io.twinlog.server.admin.AdminActions;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Records;
import picocli.CommandLine.Command;

@Command(description = "List the locks that are held or waited for.")
final class LocksCommand extends ClientCommand {
    @Override
    int run(Twinlog db) {
        AdminActions.Locks held = new Operator(db).locks().join();
        TextTable text =
                new TextTable("TRANSACTION", "CREDENTIAL", "CLIENT", "AGE", "TABLE", "MODE", "STATE", "WAITERS", "KEY");
        for (EngineStatus.LockView lock : held.locks()) {
            text.add(
                    Long.toString(lock.transaction()),
                    ActivityCommand.orDash(lock.credential()),
                    ActivityCommand.orDash(lock.client()),
                    Amounts.age(lock.ageMs()),
                    lock.table(),
                    lock.exclusive() ? "exclusive" : "shared",
                    !lock.granted() ? "waiting" : lock.committing() ? "committing" : "held",
                    Integer.toString(lock.waiters()),
                    (lock.range() ? "range from " : "") + lock.key());
        }
        return report(
                Records.json(held),
                text.take() + TextTable.leftOut(held.total() - held.locks().size()));
    }
}
