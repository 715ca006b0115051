package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.management.BanOperations;
import io.twinlog.management.DeviceOperations;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Records;
import java.io.IOException;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "List, examine, disconnect and ban the devices of all brokers.",
        subcommands = {
            DevicesCommand.ListAll.class,
            ShowDeviceCommand.class,
            DevicesCommand.Kick.class,
            DevicesCommand.Ban.class,
            DevicesCommand.Unban.class,
            DevicesCommand.ListBans.class
        })
final class DevicesCommand {
    @Command(name = "list", description = "List the connected devices, in no order. With --json, one object a line.")
    static final class ListAll extends BrokerCommand {
        @Option(names = "--user", paramLabel = "NAME", description = "Only this user's.")
        @Nullable
        String user;

        @Option(names = "--tenant", paramLabel = "NAME", description = "Only this tenant's.")
        @Nullable
        String tenant;

        @Option(names = "--broker", paramLabel = "NAME", description = "Only this broker's.")
        @Nullable
        String broker;

        @Option(names = "--prefix", paramLabel = "TEXT", description = "Only those whose client ID starts with this.")
        String prefix = "";

        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    all(
                            db,
                            DeviceOperations.LIST,
                            arguments("user", user, "tenant", tenant, "broker", broker, "prefix", prefix)),
                    new TextTable("CLIENT", "USER", "TENANT", "BROKER", "ADDRESS", "CONNECTED AT"),
                    device -> Stream.of(
                            device.client(),
                            device.user(),
                            device.tenant(),
                            device.broker(),
                            device.address(),
                            device.connectedAt()));
        }
    }

    @Command(
            name = "kick",
            description =
                    "Disconnect a device. It can connect again unless you ban it. The exit code is 3 if none is listed.")
    static final class Kick extends BrokerCommand {
        @Parameters(paramLabel = "ID", description = "Its client ID.")
        String id = "";

        @Override
        int run(Twinlog db) {
            DeviceOperations.Kicked kicked = perform(db, DeviceOperations.KICK, arguments("client", id));
            DeviceOperations.Connected device = kicked.device();
            if (device == null) {
                throw ErrorCode.CONDITION_FAILED.failure("no device is listed as " + Failure.quote(id)
                        + (kicked.recorded()
                                ? ". The kick is recorded, in case its broker is out of touch"
                                : ". A ban would reach it if its broker is out of touch"));
            } else if (device.connectedAt() == null) {
                throw new IllegalStateException("the broker " + TextTable.printable(device.broker())
                        + " is of release 0.5, and takes no kicks");
            }
            return report(
                    Records.json(device),
                    TextTable.printable(
                            "kicked " + id + " of user " + device.user() + " from broker " + device.broker()));
        }
    }

    abstract static class OnOneBan extends BrokerCommand {
        @Parameters(paramLabel = "ID", description = "Its client ID.")
        String id = "";

        @Option(names = "--tenant", paramLabel = "NAME", description = "Only for this tenant's users.")
        @Nullable
        String tenant;
    }

    @Command(
            name = "ban",
            description = "Disconnect a device, and refuse its client ID for a time. It replaces an earlier ban.")
    static final class Ban extends OnOneBan {
        @Option(
                names = "--for",
                paramLabel = "TIME",
                description = "Such as 90s, 30m, 12h or 7d. Default: ${DEFAULT-VALUE}.")
        String time = "1h";

        @Option(names = "--reason", paramLabel = "TEXT", description = "A note for whoever looks the device up.")
        @Nullable
        String reason;

        @Override
        int run(Twinlog db) {
            return reportDone(
                    perform(
                            db,
                            BanOperations.BAN,
                            arguments(
                                    "client",
                                    id,
                                    "tenant",
                                    tenant,
                                    "ttlMs",
                                    Spans.parse(time).toMillis(),
                                    "reason",
                                    reason)),
                    "banned " + id + " for " + time);
        }
    }

    @Command(name = "unban", description = "End a ban. The exit code is 3 if there is none.")
    static final class Unban extends OnOneBan {
        @Override
        int run(Twinlog db) {
            return reportDone(
                    perform(db, BanOperations.UNBAN, arguments("client", id, "tenant", tenant)),
                    "ban of " + id + " ended");
        }
    }

    @Command(name = "bans", description = "List the bans. With --json, one object a line.")
    static final class ListBans extends BrokerCommand {
        @Option(names = "--tenant", paramLabel = "NAME", description = "Only those for this tenant alone.")
        @Nullable
        String tenant;

        @Override
        int run(Twinlog db) throws IOException {
            return list(
                    all(db, BanOperations.LIST, arguments("tenant", tenant)),
                    new TextTable("CLIENT", "TENANT", "UNTIL", "REASON"),
                    ban -> Stream.of(ban.client(), ban.tenant(), ban.until(), ban.reason()));
        }
    }
}
