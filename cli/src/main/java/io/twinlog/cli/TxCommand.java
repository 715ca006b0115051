package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Limits;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.Transactions;
import java.io.IOException;
import java.io.InputStream;
import picocli.CommandLine.Command;
import picocli.CommandLine.Parameters;

@Command(
        description = "Run a transaction, written as for POST /v1/tx.",
        footer = "%nExample:%n  twinlog tx '{\"steps\": [{\"op\": \"get\", \"table\": \"t\", \"key\": {\"id\": 7}}]}'")
final class TxCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "JSON|FILE", description = "Default: standard input.")
    String source = STANDARD_STREAM;

    @Override
    int run(Twinlog db) throws IOException {
        Json.Output answer = new Transactions(db).run(read(source)).join().json();
        if (options.json()) {
            print(answer);
        } else {
            try (JsonGenerator pretty = Json.generator(out).useDefaultPrettyPrinter()) {
                answer.writeTo(pretty);
            }
            out.println();
        }
        return ExitCodes.OK;
    }

    /** The argument itself if it is JSON, or else the file that it names. */
    static byte[] read(String source) throws IOException {
        if (source.stripLeading().startsWith("{")) {
            return source.getBytes(UTF_8);
        }
        try (InputStream in = open(source)) {
            return in.readNBytes(Limits.REQUEST_BYTES + 1);
        }
    }
}
