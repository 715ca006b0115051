package io.twinlog.server.json;

import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.databind.node.JsonNodeFactory;
import io.twinlog.client.PresentRows;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Twinlog;
import io.twinlog.client.TwinlogException;
import io.twinlog.client.Watch;
import io.twinlog.client.WatchEvent;
import io.twinlog.protocol.DeleteCause;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.Wire;
import java.io.IOException;
import java.io.OutputStream;
import java.time.Instant;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;

/** A watch as JSON lines, at the pace of the one thread that asks for them. */
public final class WatchLines implements AutoCloseable {
    private static final long QUIET_NANOS = TimeUnit.SECONDS.toNanos(5);
    private static final long CHECK_NANOS = TimeUnit.MILLISECONDS.toNanos(250);

    /** How long the watch may look for another node before the stream ends, so that its reader can look too. */
    private static final long LONGEST_SEARCH_NANOS = TimeUnit.SECONDS.toNanos(5);

    private sealed interface News {}

    private record Event(WatchEvent event) implements News {}

    private record Rows(List<Row> rows) implements News {}

    private record Listed(Version version) implements News {}

    /**
     * Keeps the client's listener waiting until its event has been written. The client thus knows of all that a slow
     * reader holds, pauses the watch, and later resumes it or reports a gap.
     */
    private static final class HandOver implements PresentRows {
        final BlockingQueue<News> events = new LinkedBlockingQueue<>();
        final Semaphore written = new Semaphore(0);

        void accept(WatchEvent event) {
            hand(new Event(event));
        }

        @Override
        public void onRows(List<Row> rows) {
            hand(new Rows(rows));
        }

        @Override
        public void onListed(Version version) {
            hand(new Listed(version));
        }

        private void hand(News news) {
            events.add(news);
            written.acquireUninterruptibly();
        }
    }

    private final Twinlog client;
    private final Watch watch;
    private final HandOver handOver;
    private final boolean namesTables;
    private boolean endsWhenCutOff = true;
    private BooleanSupplier isStopping = () -> false;
    private boolean listsRows;

    /** Whether the reader lacks some present rows, and so has no version to resume from. */
    private boolean isListing;

    private boolean owesGap;
    private boolean owesProgress;
    private Version through;
    private long progressDueAt;
    /** Counted in checks, so that a pause of this process does not pass for a search. */
    private long searchedNanos;

    private WatchLines(Twinlog client, Watch watch, HandOver handOver, boolean announceStart, boolean namesTables) {
        this.client = client;
        this.namesTables = namesTables;
        this.watch = watch;
        this.handOver = handOver;
        this.through = watch.start();
        this.owesProgress = announceStart;
        this.progressDueAt = System.nanoTime() + (announceStart ? 0 : QUIET_NANOS);
    }

    /** The prefix is a JSON object of leading key columns. With no version the watch starts now. */
    public static CompletableFuture<WatchLines> open(
            Twinlog client, String table, @Nullable Input prefix, @Nullable Version after) {
        if (prefix == null) {
            return start(client, table, List.of(), after, false);
        }
        return client.tables().schemaAsync().thenCompose(now -> {
            if (after == null || after.epoch() == 0) {
                return start(client, table, readPrefix(prefix, table, Optional.empty(), now), after, false);
            }
            return client.reads()
                    .versionAsync()
                    // The watch itself refuses a version in the future.
                    .thenCompose(latest -> client.tables().asOfAsync(table, Collections.min(List.of(after, latest))))
                    .thenCompose(then -> {
                        if (isGoneAndForgotten(
                                table, after, then, client.tables().lastKnownSchema())) {
                            return now.identities().precedesMigration(after)
                                    ? ofPerhapsDropped(client, now.table(table), prefix, after)
                                    : ofDropped(client, table, after);
                        }
                        Input named = now.find(table)
                                .filter(_ -> then.isEmpty())
                                .map(today -> underTodaysName(prefix, today))
                                .orElse(prefix);
                        return start(client, table, readPrefix(named, table, then, now), after, then.isEmpty());
                    });
        });
    }

    private static boolean isGoneAndForgotten(String table, Version after, Optional<Table> then, Schema now) {
        return now.find(table)
                .filter(today -> then.map(Table::id).orElse(today.id()) == today.id())
                .filter(today -> now.identities().of(today.id()).nameFreedAt().compareTo(after) > 0)
                .isPresent();
    }

    /** Only a node can tell a drop from one that an old feature level has assumed, for which it gives a gap. */
    private static CompletableFuture<WatchLines> ofPerhapsDropped(
            Twinlog client, Table today, Input prefix, Version after) {
        try {
            return start(client, today.name(), ValueJson.readKeyPrefix(prefix, today), after, false);
        } catch (Failure misfit) {
            return ofDropped(client, today.name(), after);
        }
    }

    /** The prefix cannot be read by the table's successor, whose watch only checks the reader's rights. */
    private static CompletableFuture<WatchLines> ofDropped(Twinlog client, String table, Version after) {
        HandOver handOver = new HandOver();
        handOver.events.add(new Event(new WatchEvent.Gap(after)));
        handOver.events.add(new Event(new WatchEvent.Ended(
                TwinlogException.of(ErrorCode.NO_SUCH_TABLE, "the table " + table + " was dropped"))));
        return client.watchAsync(table, List.of(), null, _ -> {})
                .thenApply(watch -> new WatchLines(client, watch, handOver, false, false));
    }

    /** @param namesInDoubt whether the key's names may have changed places since, so that the reader may have meant other rows */
    private static CompletableFuture<WatchLines> start(
            Twinlog client, String table, List<Value> key, @Nullable Version after, boolean namesInDoubt) {
        HandOver handOver = new HandOver();
        boolean beginsWithGap = namesInDoubt && key.size() > 1;
        return client.watchAsync(table, key, beginsWithGap ? null : after, handOver::accept)
                .thenApply(watch -> {
                    WatchLines lines = new WatchLines(client, watch, handOver, after == null, false);
                    lines.owesGap = beginsWithGap;
                    return lines;
                });
    }

    /** Watches the rows of a scan. If it begins with the present rows, it takes no version. */
    public static CompletableFuture<WatchLines> open(
            Twinlog client, Scan rows, @Nullable Version after, boolean present) {
        HandOver handOver = new HandOver();
        if (!present) {
            return client.watchAsync(rows, after, handOver::accept)
                    .thenApply(watch -> new WatchLines(client, watch, handOver, after == null, false));
        } else if (after != null) {
            throw ErrorCode.BAD_REQUEST.failure("a watch begins with the present rows or after a version, not both");
        }
        return client.listAndWatchAsync(rows, handOver, handOver::accept).thenApply(watch -> {
            WatchLines lines = new WatchLines(client, watch, handOver, false, false);
            lines.listsRows = lines.isListing = true;
            return lines;
        });
    }

    /** Watches several tables, and names the table of each change. */
    public static CompletableFuture<WatchLines> open(Twinlog client, List<String> tables, @Nullable Version after) {
        HandOver handOver = new HandOver();
        return client.watchAsync(tables, after, handOver::accept)
                .thenApply(watch -> new WatchLines(client, watch, handOver, after == null, true));
    }

    /** A reader that resumes names the key as it was. One that has only now begun may know no other names than today's. */
    private static List<Value> readPrefix(Input prefix, String table, Optional<Table> then, Schema now) {
        try {
            return ValueJson.readKeyPrefix(prefix, then.orElseGet(() -> now.table(table)));
        } catch (Failure misfit) {
            return ValueJson.readKeyPrefix(prefix, now.find(table).orElseThrow(() -> misfit));
        }
    }

    /** For names that the nodes have forgotten. A prefix of one column can only mean the first, whatever that was called. */
    private static Input underTodaysName(Input prefix, Table table) {
        if (!prefix.node().isObject()
                || prefix.node().size() != 1
                || table.definition().columns().stream()
                        .anyMatch(column -> prefix.node().has(column.name()))) {
            return prefix;
        }
        return Input.root(JsonNodeFactory.instance
                .objectNode()
                .set(table.columnAt(0).name(), prefix.node().elements().next()));
    }

    /** For a reader that has no other node to turn to. While the cluster is out of reach there are no lines at all. */
    public WatchLines waitingOutOutages() {
        endsWhenCutOff = false;
        return this;
    }

    /** For a stream that a node serves. Its client closes when that node stops, and the reader should then go to another. */
    public WatchLines servedBy(BooleanSupplier nodeIsStopping) {
        isStopping = nodeIsStopping;
        return this;
    }

    /** Waits at most a moment, and writes the lines that there are, if any. False after the last. */
    public boolean writeNext(OutputStream to) throws IOException, InterruptedException {
        boolean wasQuiet = System.nanoTime() - progressDueAt >= 0 && watch.isFollowing() && !isListing;
        boolean opens = owesGap || (owesProgress && wasQuiet);
        News news = opens ? null : handOver.events.poll(CHECK_NANOS, TimeUnit.NANOSECONDS);
        WatchEvent event = news instanceof Event(WatchEvent carried) ? carried : null;
        boolean progressDue = opens || (news == null && wasQuiet && watch.isFollowing());
        if (news == null && !progressDue && goesOnInSilence()) {
            return true;
        }
        try (JsonGenerator out = Json.passingGenerator(to).setRootValueSeparator(null)) {
            if (progressDue) {
                writeLine(owesGap ? "gap" : "progress", through, _ -> {}, out);
            } else if (news == null) {
                writeRetryable("no node that is in touch with a lock manager can be reached", out);
                return false;
            } else {
                write(news, out);
            }
        }
        // The time for which a slow reader held these lines up was no quiet.
        if (!(event instanceof WatchEvent.Changes batch && batch.changes().isEmpty())) {
            progressDueAt = System.nanoTime() + QUIET_NANOS;
            owesGap = owesProgress = false;
        } else if (wasQuiet) {
            owesProgress = true;
        }
        if (news != null) {
            searchedNanos = 0;
            handOver.written.release();
        }
        return !(event instanceof WatchEvent.Ended);
    }

    private boolean goesOnInSilence() {
        searchedNanos = watch.isFollowing() || watch.isPaused() ? 0 : searchedNanos + CHECK_NANOS;
        return !endsWhenCutOff || searchedNanos < LONGEST_SEARCH_NANOS;
    }

    private void writeRetryable(String why, JsonGenerator out) throws IOException {
        String message = why + (isListing ? "; watch again with the present rows" : "; watch again after this version");
        writeLine(
                "error",
                through,
                _ -> {
                    out.writeStringField("message", message);
                    out.writeBooleanField("retryable", true);
                },
                out);
    }

    private void write(News news, JsonGenerator out) throws IOException {
        switch (news) {
            case Event(WatchEvent event) -> {
                isListing |= listsRows && event instanceof WatchEvent.Gap;
                write(event, out);
            }
            case Rows(List<Row> rows) -> {
                for (Row row : rows) {
                    writePresent(row, out);
                }
            }
            case Listed(Version version) -> {
                isListing = false;
                skipTo(version, "listed", out);
            }
        }
    }

    /** It has no version, since no watch can resume from it. */
    private void writePresent(Row row, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("type", "row");
        out.writeNumberField("epoch", through.epoch());
        writeKey(row, out);
        ResultWriter.writeRowFields(row.table(), row.stored(), through.epoch(), out);
        out.writeEndObject();
        out.writeRaw('\n');
    }

    private static void writeKey(Row row, JsonGenerator out) throws IOException {
        out.writeFieldName("key");
        ValueJson.writeColumns(
                row.table(), row.table().definition().key(), row.stored().columns(), out);
    }

    private void write(WatchEvent event, JsonGenerator out) throws IOException {
        switch (event) {
            case WatchEvent.Changes batch -> writeChanges(batch, out);
            case WatchEvent.Reset reset -> skipTo(reset.start(), "reset", out);
            case WatchEvent.Gap gap -> skipTo(gap.resumesAfter(), "gap", out);
            case WatchEvent.Ended ended
            when ended.cause() instanceof TwinlogException.Closed && isStopping.getAsBoolean() ->
                writeRetryable("this node is stopping", out);
            case WatchEvent.Ended ended -> {
                String type = ended.cause().code() == ErrorCode.NO_SUCH_TABLE ? "dropped" : "error";
                String message = ended.cause().detail();
                writeLine(type, watch.droppedAt().orElse(through), _ -> out.writeStringField("message", message), out);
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

    private void writeChange(WatchEvent.Change change, boolean last, JsonGenerator out) throws IOException {
        Table table = change.row().table();
        Instant time = change.time();
        if (time != null) {
            out.writeStringField("time", time.toString());
        }
        if (namesTables) {
            out.writeStringField("table", table.name());
        }
        writeKey(change.row(), out);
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
        DeleteCause cause = change.cause();
        if (cause != null) {
            out.writeStringField("cause", cause.label());
        }
        out.writeBooleanField("last", last);
    }

    private void writeLine(String type, Version version, Json.Output fields, JsonGenerator out) throws IOException {
        out.writeStartObject();
        out.writeStringField("type", type);
        out.writeNumberField("epoch", version.epoch());
        // The reader may resume on a node of release 0.7, which takes no cursor.
        ResultWriter.writeVersion(
                client.protocolVersion() >= Wire.RELEASE_0_8_VERSION ? version : version.withCounterpart(0), out);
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
