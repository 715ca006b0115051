package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.node.replica.EngineStatus;
import io.twinlog.protocol.LeaseId;
import io.twinlog.server.admin.AdminActions;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Records;
import io.twinlog.server.json.ResultWriter;
import java.time.Duration;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Grant, renew, end and list leases.",
        subcommands = {
            LeaseCommand.Grant.class,
            LeaseCommand.Renew.class,
            LeaseCommand.End.class,
            LeaseCommand.ListAll.class
        })
final class LeaseCommand {
    @Command(name = "grant", description = "Grant a lease, and print its id.")
    static final class Grant extends ClientCommand {
        @Option(names = "--ttl-ms", required = true, paramLabel = "N", description = "How long it lasts unrenewed.")
        int ttlMs;

        @Override
        int run(Twinlog db) {
            Duration ttl = Duration.ofMillis(ttlMs);
            LeaseId lease = db.leases().grantAsync(ttl).join();
            return report(ResultWriter.lease(lease, ttl), lease.toString());
        }
    }

    @Command(name = "renew", description = "Make a lease last its TTL from now. The exit code is 3 if it has ended.")
    static final class Renew extends ClientCommand {
        @Parameters(paramLabel = "ID")
        String id = "";

        @Override
        int run(Twinlog db) {
            LeaseId lease = LeaseId.parse(id);
            Duration ttl = db.leases().renewAsync(lease).join();
            return report(ResultWriter.lease(lease, ttl), "lease " + id + " renewed for " + ttl.toMillis() + " ms");
        }
    }

    @Command(name = "end", description = "End a lease. Its rows go soon after.")
    static final class End extends ClientCommand {
        @Parameters(paramLabel = "ID")
        String id = "";

        @Override
        int run(Twinlog db) {
            return reportDone(db.leases().endAsync(LeaseId.parse(id)).join(), "lease " + id + " ended");
        }
    }

    @Command(name = "list", description = "List the leases.")
    static final class ListAll extends ClientCommand {
        @Override
        int run(Twinlog db) {
            AdminActions.Leases live = new Operator(db).leases().join();
            TextTable text = new TextTable("LEASE", "TTL MS", "MS LEFT", "CREDENTIAL");
            for (EngineStatus.LeaseView lease : live.leases()) {
                text.add(
                        lease.lease(),
                        Integer.toString(lease.ttlMs()),
                        lease.closed() ? "ending" : Long.toString(lease.remainingMs()),
                        lease.principal());
            }
            return report(
                    Records.json(live),
                    text.take() + TextTable.leftOut(live.total() - live.leases().size()));
        }
    }
}
