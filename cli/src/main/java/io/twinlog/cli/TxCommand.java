package io.twinlog.cli;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twinlog.client.KeyedCall;
import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Limits;
import io.twinlog.server.json.Json;
import io.twinlog.server.json.JsonTransactions;
import java.io.IOException;
import java.io.InputStream;
import java.util.List;
import java.util.concurrent.CopyOnWriteArrayList;
import org.jspecify.annotations.Nullable;
import picocli.CommandLine.Command;
import picocli.CommandLine.Option;
import picocli.CommandLine.Parameters;

@Command(
        description = "Run a transaction, written as for POST /v1/tx.",
        footer = "%nExample:%n  twinlog tx '{\"steps\": [{\"op\": \"get\", \"table\": \"t\", \"key\": {\"id\": 7}}]}'")
final class TxCommand extends ClientCommand {
    @Parameters(arity = "0..1", paramLabel = "JSON|FILE", description = "Default: standard input.")
    String source = STANDARD_STREAM;

    @Option(
            names = "--idempotency-key",
            paramLabel = "TEXT",
            description = "Run again with this key within five minutes, it only prints the first answer.")
    @Nullable
    String key;

    @Override
    int run(Twinlog db) throws IOException {
        byte[] request = read(source);
        Json.Output answer =
                (key == null ? new JsonTransactions(db, null).run(request).join() : runOnce(db, key, request)).json();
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

    private static JsonTransactions.Answered runOnce(Twinlog db, String key, byte[] request) {
        List<KeyedCall> made = new CopyOnWriteArrayList<>();
        JsonTransactions.Answered answered = new JsonTransactions(db, view -> {
                    made.add(view.keyed(key, request));
                    return made.getLast();
                })
                .run(request)
                .join();
        made.forEach(call -> call.noted().join());
        return answered;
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
