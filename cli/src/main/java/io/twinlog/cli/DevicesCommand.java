package io.twinlog.cli;

import io.twinlog.broker.Device;
import io.twinlog.broker.Devices;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.server.json.Records;
import java.io.IOException;
import java.util.Objects;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "List and disconnect the devices of all brokers.",
        subcommands = {DevicesCommand.ListAll.class, DevicesCommand.Kick.class})
final class DevicesCommand {
    record Listed(
            String client,
            @Nullable String user,
            @Nullable String tenant,
            String broker,
            @Nullable String address,
            @Nullable String connectedAt,
            String connection) {
        static Listed of(Device device) {
            return new Listed(
                    device.clientId(),
                    device.user(),
                    device.tenant(),
                    device.broker(),
                    device.address(),
                    Objects.toString(device.connectedAt(), null),
                    device.connection());
        }
    }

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
                    new Devices(db, tables).list().filter(this::isWanted).map(Listed::of),
                    new TextTable("CLIENT", "USER", "TENANT", "BROKER", "ADDRESS", "CONNECTED AT"),
                    device -> Stream.of(
                            device.client,
                            device.user,
                            device.tenant,
                            device.broker,
                            device.address,
                            device.connectedAt));
        }

        private boolean isWanted(Device device) {
            return device.clientId().startsWith(prefix)
                    && (user == null || user.equals(device.user()))
                    && (tenant == null || tenant.equals(device.tenant()))
                    && (broker == null || broker.equals(device.broker()));
        }
    }

    @Command(
            name = "kick",
            description =
                    "Disconnect a device. It can connect again unless you disable its user. The exit code is 3 if none is listed.")
    static final class Kick extends BrokerCommand {
        @Parameters(paramLabel = "ID", description = "Its client ID.")
        String id = "";

        @Override
        int run(Twinlog db) {
            Device device = new Devices(db, tables)
                    .kick(id)
                    .orElseThrow(() -> ErrorCode.CONDITION_FAILED.failure("no device is listed as " + Failure.quote(id)
                            + ". The kick is recorded, in case its broker is out of touch"));
            if (device.connectedAt() == null) {
                throw new IllegalStateException("the broker " + TextTable.printable(device.broker())
                        + " is of release 0.5, and takes no kicks");
            }
            return report(
                    Records.json(Listed.of(device)),
                    TextTable.printable(
                            "kicked " + id + " of user " + device.user() + " from broker " + device.broker()));
        }
    }
}
