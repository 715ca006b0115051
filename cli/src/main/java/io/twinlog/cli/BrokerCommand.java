package io.twinlog.cli;

import io.twinlog.broker.BrokerTables;
import io.twinlog.broker.Rows;
import io.twinlog.client.Twinlog;
import io.twinlog.management.Done;
import io.twinlog.management.Listing;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Records;
import io.twinlog.server.services.Operation;
import io.twinlog.server.services.ServiceClient;
import io.twinlog.transactions.state.AuditWords;
import java.io.IOException;
import java.util.HashMap;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.function.Function;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Option;

/** A command on the tables that brokers share. */
abstract class BrokerCommand extends ClientCommand {
    private static final int ALIGNED_LINES = 1000;

    @Option(
            names = "--tables",
            paramLabel = "NAME",
            description = "What the tables' names start with. Default: ${DEFAULT-VALUE}.")
    String tables = BrokerTables.DEFAULT;

    private @Nullable ServiceClient service;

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

    /** Its arguments are names and values in turn. A null value is left out. */
    static Map<String, Object> arguments(@Nullable Object... namesAndValues) {
        Map<String, Object> arguments = new HashMap<>();
        for (int i = 0; i < namesAndValues.length; i += 2) {
            Object value = namesAndValues[i + 1];
            if (value != null) {
                arguments.put(String.valueOf(namesAndValues[i]), value);
            }
        }
        return arguments;
    }

    /** Those of an option with commas, or null if it was not given. */
    static @Nullable List<String> items(@Nullable String option) {
        return option == null ? null : Rows.items(option);
    }

    private ServiceClient serviceOf(Twinlog db) {
        if (service == null) {
            service = new ServiceClient(db);
        }
        return service;
    }

    /** Gives a change that the command has made by itself a lasting entry in the audit trail. */
    void audit(Twinlog db, String action, String target) {
        serviceOf(db).note(new AuditWords(action, "tables=" + tables + " " + target));
    }

    <T> T perform(Twinlog db, Operation<T> operation, Map<String, Object> arguments) {
        Map<String, Object> all = new HashMap<>(arguments);
        // A credential with a mandate has its own default.
        if (spec.commandLine().getParseResult().hasMatchedOption("--tables")) {
            all.put("tables", tables);
        }
        return serviceOf(db).perform(operation, all);
    }

    /** Every item, fetched a page at a time as the stream is used. */
    <T> Stream<T> all(Twinlog db, Operation<? extends Listing<T>> operation, Map<String, Object> arguments) {
        return Stream.<@Nullable Listing<T>>iterate(perform(db, operation, arguments), Objects::nonNull, page -> {
                    String next = page.next();
                    if (next == null) {
                        return null;
                    }
                    arguments.put("after", next);
                    return perform(db, operation, arguments);
                })
                .flatMap(page -> page.items().stream());
    }

    /** A warning goes to standard error, and in JSON to a field. */
    int reportDone(Done done, String what) {
        String warning = done.warning();
        Version version = Version.parse(done.version());
        if (warning == null) {
            return reportDone(version, TextTable.printable(what));
        }
        spec.commandLine().getErr().println("twinlog: " + TextTable.printable(warning));
        return report(Records.json(done), TextTable.printable(what) + " at version " + version);
    }
}
