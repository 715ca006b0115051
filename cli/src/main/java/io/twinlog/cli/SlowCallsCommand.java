package io.twinlog.cli;

import io.twinlog.client.Twinlog;
import io.twinlog.server.activity.ActivityReports;
import io.twinlog.server.activity.SlowLog;
import io.twinlog.server.json.Records;
import java.util.stream.Collectors;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "List the latest calls that took 10 ms or more, with what each waited for.")
final class SlowCallsCommand extends ActivityCommand {
    // Shorter waits and later keys are left to the JSON.
    private static final double SHOWN_SHARE = 0.1;
    private static final int SHOWN_KEYS = 3;

    @Option(names = "--over-ms", paramLabel = "N", description = "Only those that took this long.")
    long overMs;

    @Option(names = "--limit", paramLabel = "N", description = "Up to 1000. Default: ${DEFAULT-VALUE}.")
    int limit = 20;

    @Override
    int run(Twinlog db) {
        SlowLog log =
                new ActivityReports(db).slowCalls(credential, overMs, limit).join();
        TextTable text = new TextTable("TIME", "MS", "CREDENTIAL", "CLIENT", "OUTCOME", "MS SPENT ON", "PROGRAM");
        for (SlowLog.Entry call : log.calls()) {
            text.add(
                    call.time(),
                    Amounts.number(call.ms()),
                    orDash(call.caller().credential()),
                    call.caller().client(),
                    call.outcome(),
                    waitsOf(call),
                    orDash(call.program()) + keysOf(call));
        }
        return report(Records.json(log), text.take() + leftOut(log.missing()));
    }

    private static String waitsOf(SlowLog.Entry call) {
        SlowLog.Caller blocker = call.blocker();
        return call.waits().stream()
                        .filter(wait -> wait.ms() >= SHOWN_SHARE * call.ms())
                        .map(wait -> wait.cause() + " " + Amounts.number(wait.ms()))
                        .collect(Collectors.joining(", "))
                + (blocker == null
                        ? ""
                        : " (behind " + (blocker.credential() + " " + orDash(blocker.client())).strip() + ")");
    }

    private static String keysOf(SlowLog.Entry call) {
        return call.keys().isEmpty()
                ? ""
                : call.keys().stream()
                        .limit(SHOWN_KEYS)
                        .map(key -> key.table() + " " + key.key())
                        .collect(Collectors.joining("; ", " [", call.keys().size() > SHOWN_KEYS ? "; ...]" : "]"));
    }
}
