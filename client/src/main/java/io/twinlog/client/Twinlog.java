package io.twinlog.client;

import io.twinlog.client.internal.ClientCore;
import io.twinlog.client.internal.ResultRoom;
import io.twinlog.client.socket.Addresses;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Version;
import java.nio.charset.StandardCharsets;
import java.time.Duration;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.CompletionStage;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.LongConsumer;
import org.jspecify.annotations.Nullable;

/**
 * A client of one cluster. It is thread-safe, and one is enough for a process.
 *
 * <p>Each call runs at most once, whatever fails, and ends by its deadline with a result or a {@link TwinlogException}.
 * Calls in flight together may commit in any order. Futures complete on the client's event thread, where nothing may
 * block; listeners run elsewhere, and may.
 */
public final class Twinlog implements AutoCloseable {
    final Calls calls;

    Twinlog(Calls calls) {
        this.calls = calls;
    }

    /** Takes {@code HOST:PORT,...}. One node that is up is enough: the client learns the others from it. */
    public static Twinlog connect(String addresses) {
        return options(addresses).connect();
    }

    public static Options options(String addresses) {
        return options(
                Arrays.stream(addresses.split(",", -1)).map(String::strip).toList());
    }

    public static Options options(List<String> addresses) {
        return new Options(addresses);
    }

    /** A view of this client whose calls have another timeout. Views are cheap, and share the connections. */
    public Twinlog withTimeout(Duration timeout) {
        return new Twinlog(calls.withTimeout(timeout));
    }

    /** A view whose calls fail with {@link TwinlogException.WrongEpoch} in any other epoch. Zero stands for any. */
    public Twinlog inEpoch(long epoch) {
        return new Twinlog(calls.inEpoch(epoch));
    }

    /** A view whose reads, watches and admin requests go to this node and no other. */
    public Twinlog onNode(String address) {
        Addresses.parse(address);
        return new Twinlog(calls.onNode(address));
    }

    /**
     * A view whose writes are not sent, nor run after a failover, once the condition, or one of this view's, is false. It is asked on the
     * event thread, and one that throws counts as false. A call that had committed gets its answer, and any other fails as not applied.
     */
    public Twinlog onlyWhile(BooleanSupplier wanted) {
        return new Twinlog(calls.onlyWhile(wanted));
    }

    /** For a node's own clients, from feature level 6. A one-shot transaction commits only once its results have room. */
    public Twinlog within(ResultRoom room) {
        return new Twinlog(calls.within(room));
    }

    Twinlog regardless() {
        return new Twinlog(calls.regardless());
    }

    /**
     * For a write that may be asked for again, by this process or another. Within {@link Limits#REQUEST_KEY_TTL_MS} it runs at
     * most once for this key and credential, and each asking gets the first answer.
     *
     * @param request whatever says what is asked. The same key with other bytes is an error
     */
    public KeyedCall keyed(String key, byte[] request) {
        return new KeyedCall(calls, new RequestRecord(calls, key, request));
    }

    public Tables tables() {
        return new Tables(calls);
    }

    public Leases leases() {
        return new Leases(calls);
    }

    /** Reads that see every transaction acknowledged before they began. */
    public Reads reads() {
        return new Reads(calls, false);
    }

    /** Reads of what one node has now, which may be old. Each result's version says how old. */
    public Reads staleReads() {
        return new Reads(calls, true);
    }

    /** Runs a one-shot transaction on the lock manager. */
    public Result run(Prepared program, Arguments arguments) {
        return calls.await(() -> runAsync(program, arguments));
    }

    public CompletableFuture<Result> runAsync(Prepared program, Arguments arguments) {
        return program.guard == null
                ? calls.call(command(program, arguments), program.statement, program.mayWrite(), calls.terms())
                : program.guard.run(calls, arguments.copy());
    }

    public void run(Prepared program, Arguments arguments, Callback callback) {
        if (program.guard == null) {
            calls.submit(command(program, arguments), program.statement, program.mayWrite(), calls.terms(), callback);
        } else {
            calls.passOn(runAsync(program, arguments), callback);
        }
    }

    /** Runs steps that take no arguments, without preparing them. */
    public Result run(Steps steps) {
        return calls.await(() -> runAsync(steps));
    }

    public CompletableFuture<Result> runAsync(Steps steps) {
        return runAsync(steps.once(), Arguments.none());
    }

    private static Command command(Prepared program, Arguments arguments) {
        return new Command.Run(program.statement.inline(), arguments.encode());
    }

    public Optional<Row> get(String table, Columns key) {
        return reads().get(table, key);
    }

    /** Returns the row that it replaced. */
    public Optional<Row> put(String table, Columns row) {
        return runOne(steps -> steps.put(table, row));
    }

    /** Returns the row that it deleted. */
    public Optional<Row> delete(String table, Columns key) {
        return runOne(steps -> steps.delete(table, key));
    }

    private Optional<Row> runOne(Function<Steps, RowStep> writer) {
        Steps steps = new Steps();
        RowStep step = writer.apply(steps);
        return run(steps).row(step);
    }

    /**
     * Runs a function as one serializable transaction. After a conflict or a failover the function runs again, so it
     * should have no other effects. Its own exception is passed on, and nothing applied, if what it read was true.
     */
    public <T extends @Nullable Object> Committed<T> transact(Function<Transaction, T> function) {
        return Attempts.runHere(calls, function);
    }

    /** Like {@link #transact}. The function must not block: it starts on the event thread if it runs again, or had to wait its turn. */
    public <T extends @Nullable Object> CompletableFuture<Committed<T>> transactAsync(
            Function<Transaction, ? extends CompletionStage<T>> function) {
        return Attempts.runAsync(calls, function);
    }

    /** Watches a whole table, from now on. */
    public Watch watch(String table, Consumer<WatchEvent> listener) {
        return watch(table, List.of(), null, listener);
    }

    /**
     * Watches the rows whose leading key columns have the prefix's values.
     *
     * @param after null for the changes that follow every transaction acknowledged before this call
     */
    public Watch watch(String table, List<Value> prefix, @Nullable Version after, Consumer<WatchEvent> listener) {
        return calls.await(() -> watchAsync(table, prefix, after, listener));
    }

    public CompletableFuture<Watch> watchAsync(
            String table, List<Value> prefix, @Nullable Version after, Consumer<WatchEvent> listener) {
        return Watch.open(calls, table, prefix, after, new Mailbox(calls.driver()), false, listener);
    }

    /**
     * Watches the rows that a scan chooses by {@link Scan#prefix}, {@link Scan#startsWith}, and {@link Scan#matchesFilter} or
     * {@link Scan#matchesTopic} on columns of the key.
     *
     * @param after null for the changes that follow every transaction acknowledged before this call
     */
    public Watch watch(Scan rows, @Nullable Version after, Consumer<WatchEvent> listener) {
        return calls.await(() -> watchAsync(rows, after, listener));
    }

    public CompletableFuture<Watch> watchAsync(Scan rows, @Nullable Version after, Consumer<WatchEvent> listener) {
        return Watch.open(calls, rows, after, null, listener);
    }

    /** Gives the present rows of such a scan, in pages of its limit, and then every change that follows them. */
    public Watch listAndWatch(Scan rows, PresentRows present, Consumer<WatchEvent> listener) {
        return calls.await(() -> listAndWatchAsync(rows, present, listener));
    }

    public CompletableFuture<Watch> listAndWatchAsync(Scan rows, PresentRows present, Consumer<WatchEvent> listener) {
        return Watch.open(calls, rows, null, present, listener);
    }

    /**
     * Watches disk tables, or memory tables, in one stream, which has each transaction whole, once, and under its final version.
     * A change may come a tenth of a second later than in a watch of one table.
     *
     * @param after null for the changes that follow every transaction acknowledged before this call
     */
    public Watch watch(List<String> tables, @Nullable Version after, Consumer<WatchEvent> listener) {
        return calls.await(() -> watchAsync(tables, after, listener));
    }

    public CompletableFuture<Watch> watchAsync(
            List<String> tables, @Nullable Version after, Consumer<WatchEvent> listener) {
        return Watch.open(calls, tables.stream().distinct().toList(), after, false, listener);
    }

    /**
     * For brokers: a watch of a disk table for a listener that reads the present rows by itself, and only asks what happened on the
     * way. From protocol version 7, an era or a divergence is no gap. It then lacks the commits that the disks have lost, and
     * does not say so. A commit that a reset has moved may come although it was before a plain version.
     */
    public CompletableFuture<Watch> replayAsync(String table, Version after, Consumer<WatchEvent> listener) {
        return Watch.open(calls, List.of(table), after, true, listener);
    }

    /** For {@code twinlog backup --follow}: the first disk commits after one version and up to another, in its own format. */
    public CompletableFuture<byte[]> readChangeLogAsync(Version after, Version until) {
        return readChangeLogAsync(after, until, 0);
    }

    /** The same in pages of up to so many bytes, from protocol version 6. */
    public CompletableFuture<byte[]> readChangeLogAsync(Version after, Version until, int pageBytes) {
        return calls.call(new Command.ReadChanges(
                        List.of(), List.of(), after, until, HistoryPosition.UNKNOWN, pageBytes, false))
                .thenApply(Result::encoded);
    }

    /** For {@code twinlog standby}, from protocol version 6. The request and the result are in its own format. */
    public CompletableFuture<Result> askSiteAsync(byte[] request, boolean writes) {
        return calls.call(new Command.Site(request, writes));
    }

    /** A local copy of a table, returned once it is whole. */
    public Mirror mirror(String table) {
        return calls.await(() -> mirrorAsync(table, List.of()));
    }

    /** A local copy of the rows whose leading key columns have the prefix's values. */
    public CompletableFuture<Mirror> mirrorAsync(String table, List<Value> prefix) {
        return Mirror.open(calls.inEpoch(0), table, List.copyOf(prefix));
    }

    /**
     * Puts live rows back after a reset: runs a program, made with {@link Steps#claim}, once for each item, in this
     * epoch only. Returns the items whose claim failed because another owner came first, or all of them once this
     * client is closed. After any other error it stops and throws, and may be run again. The items are read, and the
     * function runs, on the event thread.
     */
    public <T> List<T> reregister(long epoch, Prepared claim, Iterable<T> items, Function<T, Arguments> arguments) {
        return calls.await(() -> reregisterAsync(epoch, claim, items, arguments));
    }

    public <T> CompletableFuture<List<T>> reregisterAsync(
            long epoch, Prepared claim, Iterable<T> items, Function<T, Arguments> arguments) {
        if (epoch <= 0) {
            throw new IllegalArgumentException("there is no epoch " + epoch + "; take one from epoch() or onNewEpoch");
        }
        CompletableFuture<List<T>> lost = calls.promise();
        calls.driver().execute(new Reregistration<>(inEpoch(epoch), claim, items.iterator(), arguments, lost)::advance);
        return lost.exceptionallyCompose(error -> {
            if (!isClosed()) {
                return lost;
            }
            List<T> all = new ArrayList<>();
            items.forEach(all::add);
            return CompletableFuture.completedFuture(all);
        });
    }

    /** The newest epoch that any node has told of. Until the first has, this is a blocking call, which asks one. */
    public long epoch() {
        return lastKnownEpoch()
                .orElseGet(() -> inEpoch(0)
                        .staleReads()
                        .run(Prepared.NOTHING, Arguments.none())
                        .epoch());
    }

    /** The same without asking. It is empty until a node has told of one. */
    public OptionalLong lastKnownEpoch() {
        long epoch = calls.core().epoch();
        return epoch == 0 ? OptionalLong.empty() : OptionalLong.of(epoch);
    }

    /** Tells the listener of each reset from now on, even while this client is idle. It may block. */
    public void onNewEpoch(LongConsumer listener) {
        Mailbox mailbox = new Mailbox(calls.driver());
        ClientCore.Observer observer = epoch -> mailbox.execute(() -> listener.accept(epoch));
        calls.driver().execute(() -> calls.core().observe(observer));
    }

    /** The addresses of the cluster's seats, as last heard. */
    public List<String> seats() {
        return calls.core().seats();
    }

    /** The highest version of the protocol that every node speaks, as last heard. Zero until a node has answered. */
    public int protocolVersion() {
        return calls.client().catalog.protocolVersion();
    }

    /** Tells its cluster from any other, and from one that was restored from its backup. Zero until a node has answered. */
    public long clusterId() {
        return calls.client().catalog.clusterId();
    }

    /** Tells the two sites of a pair apart, which have one {@link #clusterId}. It changes when this client moves to the other. */
    public long siteId() {
        return calls.client().catalog.siteId();
    }

    /**
     * The last forced switch of sites began the epochs above this, and may have lost commits of earlier ones. Zero if there was none. It is
     * as new as the last answer of a lock manager.
     */
    public long forcedEpoch() {
        return calls.client().catalog.forcedEpoch();
    }

    /** An operator's request, such as {@code status}, to one node. The argument and the result are JSON. */
    public String admin(String action, String argument) {
        return calls.await(() -> adminAsync(action, argument));
    }

    public CompletableFuture<String> adminAsync(String action, String argument) {
        return calls.call(new Command.Admin(action, argument))
                .thenApply(result -> new String(result.encoded(), StandardCharsets.UTF_8));
    }

    /** How long each call through this view may take. */
    public Duration timeout() {
        return Duration.ofNanos(calls.timeoutNanos());
    }

    public ClientThreads threads() {
        return new ClientThreads(calls);
    }

    public boolean isClosed() {
        return calls.core().isClosed();
    }

    /**
     * Closes the client and all its views. Calls fail from now on with {@link TwinlogException.Closed}. Watches and mirrors
     * end, and leases are left to expire. Each of their listeners is told.
     */
    @Override
    public void close() {
        CompletableFuture<Boolean> closed = calls.promise();
        calls.driver().execute(() -> {
            try {
                calls.core().close();
            } finally {
                closed.complete(true);
            }
        });
        if (calls.driver().mayBlock()) {
            closed.join();
        }
    }
}
