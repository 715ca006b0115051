package io.twinlog.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import io.twinlog.client.Row;
import io.twinlog.client.Twinlog;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.io.IOException;
import java.io.OutputStream;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** A watch as JSON lines, at the pace of the one thread that asks for them. */
public final class WatchLines implements AutoCloseable {
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);

    /**
     * Keeps the client's listener waiting until its event has been written. The client thus knows of all that a slow
     * reader holds, pauses the watch, and later resumes it or reports a gap.
     */
    private static final class HandOver {
        final BlockingQueue<WatchEvent> events = new LinkedBlockingQueue<>();
        final Semaphore written = new Semaphore(0);

        void accept(WatchEvent event) {
            events.add(event);
            written.acquireUninterruptibly();
        }
    }

    private final Watch watch;
    private final HandOver handOver;
    private Version through;
    private long progressDueAt;

    private WatchLines(Watch watch, HandOver handOver, boolean announceStart) {
        this.watch = watch;
        this.handOver = handOver;
        this.through = watch.start();
        this.progressDueAt = System.nanoTime() + (announceStart ? 0 : QUIET_NANOS);
    }

    /** The prefix is a JSON object of leading key columns. With no version the watch starts now. */
    public static CompletableFuture<WatchLines> open(
            Twinlog client, String table, @Nullable Input prefix, @Nullable Version after) {
        HandOver handOver = new HandOver();
        CompletableFuture<List<Value>> key = prefix == null
                ? CompletableFuture.completedFuture(List.of())
                : client.tables()
                        .schemaAsync()
                        .thenApply(schema -> ValueJson.readKeyPrefix(prefix, schema.table(table)));
        return key.thenCompose(values -> client.watchAsync(table, values, after, handOver::accept))
                .thenApply(watch -> new WatchLines(watch, handOver, after == null));
    }

    /** Waits at most a few seconds, and writes the lines that there are, if any. False after the last. */
    public boolean writeNext(OutputStream to) throws IOException, InterruptedException {
        long wait = progressDueAt - System.nanoTime();
        WatchEvent event = wait > 0 ? handOver.events.poll(wait, TimeUnit.NANOSECONDS) : null;
        if (!(event instanceof WatchEvent.Changes batch && batch.changes().isEmpty())) {
            progressDueAt = System.nanoTime() + QUIET_NANOS;
        }
        try (JsonGenerator out = Json.generator(to).setRootValueSeparator(null)) {
            write(event, out);
        }
        if (event != null) {
            handOver.written.release();
        }
        return !(event instanceof WatchEvent.Ended);
    }

    private void write(@Nullable WatchEvent event, JsonGenerator out) throws IOException {
        switch (event) {
            case null -> writeLine("progress", through, _ -> {}, out);
            case WatchEvent.Changes batch -> writeChanges(batch, out);
            case WatchEvent.Reset reset -> skipTo(reset.start(), "reset", out);
            case WatchEvent.Gap gap -> skipTo(gap.resumesAfter(), "gap", out);
            case WatchEvent.Ended ended -> {
                String type = ended.cause().code() == ErrorCode.NO_SUCH_TABLE ? "dropped" : "error";
                String message = ended.cause().detail();
                writeLine(type, through, _ -> out.writeStringField("message", message), out);
            }
        }
    }

    private void skipTo(Version version, String type, JsonGenerator out) throws IOException {
        through = version;
        writeLine(type, version, _ -> {}, out);
    }

    private void writeChanges(WatchEvent.Changes batch, JsonGenerator out) throws IOException {
        List<WatchEvent.Change> changes = batch.changes();
        for (int i = 0; i < changes.size(); i++) {
            WatchEvent.Change change = changes.get(i);
            boolean last =
                    i + 1 == changes.size() || !changes.get(i + 1).version().equals(change.version());
            String type = change.newRow() == null ? "delete" : "put";
            writeLine(type, change.version(), _ -> writeChange(change, last, out), out);
        }
        through = batch.through();
    }

    private static void writeChange(WatchEvent.Change change, boolean last, JsonGenerator out) throws IOException {
        Table table = change.row().table();
        out.writeFieldName("key");
        ValueJson.writeColumns(
                table, table.definition().key(), change.row().stored().columns(), out);
        Row row = change.newRow();
        if (row == null) {
            out.writeNullField("row");
        } else {
            ResultWriter.writeRowFields(table, row.stored(), change.version().epoch(), out);
        }
        Row old = change.oldRow();
        out.writeFieldName("old");
        if (old == null) {
            out.writeNull();
        } else {
            ValueJson.writeRow(table, old.stored().columns(), out);
        }
        out.writeBooleanField("last", last);
    }

    private static void writeLine(String type, Version version, Json.Output fields, JsonGenerator out)
            throws IOException {
        out.writeStartObject();
        out.writeStringField("type", type);
        out.writeNumberField("epoch", version.epoch());
        out.writeStringField("version", version.toString());
        fields.writeTo(out);
        out.writeEndObject();
        out.writeRaw('\n');
    }

    @Override
    public void close() {
        watch.close();
        handOver.written.release();
    }
}
