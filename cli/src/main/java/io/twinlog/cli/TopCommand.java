package io.twinlog.cli;

import static io.twinlog.cli.Amounts.number;

import io.twinlog.client.Twinlog;
import io.twinlog.server.activity.ActivityReports;
import io.twinlog.server.activity.Load;
import io.twinlog.server.activity.Top;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.server.json.Records;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;

@Command(description = "Show who made the most work in the last ten seconds, and the largest memory tables.")
final class TopCommand extends ActivityCommand {
    private static final Duration PERIOD = Duration.ofSeconds(2);

    @Option(
            names = "--limit",
            paramLabel = "N",
            description = "Lines in each list, up to 100. Default: ${DEFAULT-VALUE}.")
    int limit = 5;

    @Option(names = "--follow", description = "Print it again every two seconds.")
    boolean follows;

    @Override
    int run(Twinlog db) throws IOException, InterruptedException {
        while (true) {
            Top top = new ActivityReports(db).top(credential, limit).join();
            report(
                    Records.json(top),
                    options.json() ? "" : text(top, new Operator(db).status().join()));
            if (!follows) {
                return ExitCodes.OK;
            }
            out.print(options.json() ? "" : "\n");
            flush();
            Thread.sleep(PERIOD);
        }
    }

    private String text(Top top, NodeStatus status) {
        Load total = top.total();
        return String.join(
                        "\n\n",
                        "%s calls a second, estimated from %,d samples"
                                .formatted(number(total.calls()), total.samples()),
                        ofCalls(top.credentials(), total, List.of("CREDENTIAL"), of -> Stream.of(of.credential())),
                        ofCalls(
                                top.clients(),
                                total,
                                List.of("CREDENTIAL", "CLIENT", "ADDRESS"),
                                of -> Stream.of(of.credential(), of.client(), of.address())),
                        ofCalls(
                                top.programs(),
                                total,
                                List.of("CREDENTIAL", "PROGRAM"),
                                of -> Stream.of(of.credential(), of.program())),
                        ofSteps(top.tables(), total, List.of("TABLE"), of -> Stream.of(of.table())),
                        ofSteps(
                                top.keys(),
                                total,
                                List.of("CREDENTIAL", "TABLE", "KEY"),
                                of -> Stream.of(of.credential(), of.table(), of.key())),
                        largest(status.memory()))
                + leftOut(top.missing());
    }

    private interface Names extends Function<Load.Subject, Stream<@Nullable String>> {}

    private static String ofCalls(List<Load> loads, Load total, List<String> header, Names names) {
        return table(loads, total, List.of("CALLS/S"), load -> Stream.of(load.calls()), header, names);
    }

    private static String ofSteps(List<Load> loads, Load total, List<String> header, Names names) {
        return table(
                loads,
                total,
                List.of("READS/S", "WRITES/S", "RANGES/S"),
                load -> Stream.of(load.reads(), load.writes(), load.ranges()),
                header,
                names);
    }

    private static String table(
            List<Load> loads,
            Load total,
            List<String> rateHeader,
            Function<Load, Stream<Double>> rates,
            List<String> header,
            Names names) {
        TextTable text = new TextTable(Stream.of(List.of("WORK"), rateHeader, List.of("LOCK WAITS/S"), header)
                .flatMap(List::stream)
                .toList());
        for (Load load : loads) {
            text.add(Stream.of(
                            Stream.of(Amounts.percent(load.work(), total.work())),
                            Stream.concat(rates.apply(load), Stream.of(load.lockWaits()))
                                    .map(Amounts::number),
                            names.apply(load.of()).map(ActivityCommand::orDash))
                    .flatMap(cells -> cells)
                    .toList());
        }
        return text.take();
    }

    private String largest(NodeStatus.Memory memory) {
        TextTable text = new TextTable("OF MEMORY", "BYTES", "ROWS", "MEMORY TABLE");
        memory.bytesByTable().entrySet().stream()
                .sorted(Map.Entry.<String, Long>comparingByValue().reversed())
                .limit(limit)
                .forEach(table -> text.add(
                        Amounts.percent((double) table.getValue(), (double) memory.tableLimitBytes()),
                        Amounts.bytes(table.getValue()),
                        Amounts.count(memory.rows().getOrDefault(table.getKey(), 0L)),
                        table.getKey()));
        return text.take();
    }
}
