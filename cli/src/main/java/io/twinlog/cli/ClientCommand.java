package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.launcher.command.ClientOptions;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Problem;
import io.twinlog.server.json.ResultWriter;
import java.io.BufferedOutputStream;
import java.io.IOException;
import java.io.InputStream;
import java.io.PrintStream;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.Objects;
import java.util.concurrent.Callable;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Model.CommandSpec;
import picocli.CommandLine.Spec;

/** A command that connects to a cluster and prints text or JSON. */
abstract class ClientCommand implements Callable<Integer> {
    /** Where a file is wanted, this names standard input or output. */
    static final String STANDARD_STREAM = "-";

    @Mixin
    ClientOptions options = new ClientOptions();

    @Spec
    @SuppressWarnings("NullAway.Init")
    CommandSpec spec;

    final PrintStream out = new PrintStream(new BufferedOutputStream(System.out, 1 << 16), false, UTF_8);

    /** Returns the exit code. */
    abstract int run(Twinlog db) throws IOException, InterruptedException;

    @Override
    public final Integer call() throws IOException, InterruptedException {
        try (Twinlog db = options.connect()) {
            requireIntactArguments();
            int exitCode = run(db);
            flush();
            return exitCode;
        } catch (RuntimeException error) {
            if (options.json()) {
                Problem.of(error).ifPresent(problem -> print(problem.json()));
            }
            out.flush();
            throw error;
        }
    }

    /** Java puts U+FFFD for bytes that the locale cannot decode, which would silently make another key. */
    private void requireIntactArguments() {
        if (spec.commandLine().getParseResult().originalArgs().stream().anyMatch(text -> text.contains("\uFFFD"))) {
            throw ErrorCode.BAD_REQUEST.failure(
                    "an argument is not text in this locale; set LC_ALL=C.UTF-8, or give JSON with \\u escapes");
        }
    }

    void print(Json.Output value) {
        Json.writeLine(value, out);
    }

    int report(Json.Output json, String text) {
        if (options.json()) {
            print(json);
        } else {
            out.println(text);
        }
        return ExitCodes.OK;
    }

    int reportDone(Version version, String what) {
        return report(ResultWriter.answer(version), what + " at version " + version);
    }

    /** Fails once the reader has gone or the disk is full, which a {@link PrintStream} would hide. */
    void flush() throws IOException {
        out.flush();
        if (System.out.checkError()) {
            throw new IOException("cannot write to standard output");
        }
    }

    /** For work that took several transactions. A table's id is never used again, so one look afterwards is enough. */
    static void requireSameTable(Twinlog db, Table table) {
        if (db.tables().schema().tables().stream().noneMatch(now -> now.id() == table.id())) {
            throw droppedMeanwhile(table);
        }
    }

    /** A row's values by slot, if it is of this table and still has all of its columns, under whatever names. */
    static List<Value> valuesAsOf(Table table, Row row) {
        Table now = row.table();
        if (now.id() != table.id()) {
            throw droppedMeanwhile(table);
        }
        int slots = Objects.equals(now, table) ? 0 : Math.min(table.slotCount(), now.slotCount());
        for (int slot = 0; slot < slots; slot++) {
            if (now.isDropped(slot) && !table.isDropped(slot)) {
                throw ErrorCode.NO_SUCH_COLUMN.failure(
                        "the column " + table.columnAt(slot).name() + " was dropped while this command ran");
            }
        }
        return row.stored().columns();
    }

    static Failure droppedMeanwhile(Table table) {
        return ErrorCode.NO_SUCH_TABLE.failure("the table " + table.name() + " was dropped while this command ran");
    }

    static InputStream open(String file) throws IOException {
        return file.equals(STANDARD_STREAM) ? System.in : Files.newInputStream(Path.of(file));
    }
}
