package io.twinlog.cli;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Policies;
import io.twinlog.server.json.Records;
import java.io.IOException;
import java.util.Iterator;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import picocli.CommandLine.Option;

/** A command on the tables that brokers share. */
abstract class BrokerCommand extends ClientCommand {
    private static final int ALIGNED_LINES = 1000;

    @Option(
            names = "--tables",
            paramLabel = "NAME",
            description = "What the tables' names start with. Default: ${DEFAULT-VALUE}.")
    String tables = BrokerTables.DEFAULT;

    /** Prints any number of records, as a table or as one JSON object a line. */
    <T> int list(Stream<T> records, TextTable text, Function<T, Stream<?>> cells) throws IOException {
        Iterator<T> rest = records.iterator();
        do {
            for (int line = 0; line < ALIGNED_LINES && rest.hasNext(); line++) {
                if (options.json()) {
                    print(Records.json(rest.next()));
                } else {
                    text.add(cells.apply(rest.next())
                            .map(cell -> Objects.toString(cell, ""))
                            .toList());
                }
            }
            out.print(options.json() ? "" : text.take() + "\n");
            flush();
        } while (rest.hasNext());
        return ExitCodes.OK;
    }

    Policies policies() {
        return new Policies(tables, spec.commandLine().getErr()::println);
    }
}
