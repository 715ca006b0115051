package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.launcher.Waiting;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.server.admin.AdminActions;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Records;
import java.time.Duration;
import picocli.CommandLine.Command;

@Command(description = "Confirm the time by which rows expire.", subcommands = ClockCommand.Confirm.class)
final class ClockCommand {
    private static final Duration LIMIT = Duration.ofSeconds(10);

    @Command(
            name = "confirm",
            description = {
                "Say that the seats' wall clocks are right, so that disk rows from release 0.4 may expire.",
                "If the clocks are ahead, those rows are deleted early."
            })
    static final class Confirm extends ClientCommand {
        @Override
        int run(Twinlog db) {
            if (!Waiting.until(() -> new Operator(db).confirmClock().join().confirmed(), LIMIT)) {
                throw ErrorCode.UNAVAILABLE.failure("the disks have not stored the confirmation yet");
            }
            return report(
                    Records.json(new AdminActions.Confirmed(true)), "the clock is confirmed, and disk rows expire");
        }
    }
}
