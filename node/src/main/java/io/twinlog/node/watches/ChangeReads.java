package io.twinlog.node.watches;

import io.twinlog.ports.Clock;
import io.twinlog.ports.Coverage;
import io.twinlog.ports.Store;
import io.twinlog.protocol.ChangePage;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Failure;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.HistoryPosition;
import io.twinlog.protocol.Identities;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Limits;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import io.twinlog.protocol.wire.ChangePageCodec;
import io.twinlog.transactions.admission.ClientConnection;
import io.twinlog.transactions.admission.Places;
import io.twinlog.transactions.state.ChangeLog;
import io.twinlog.transactions.state.DiskState;
import io.twinlog.transactions.state.Invalidation;
import io.twinlog.transactions.state.LogWatermark;
import io.twinlog.transactions.state.MemoryState;
import io.twinlog.transactions.state.RedoPage;
import io.twinlog.transactions.state.TableRef;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;

/**
 * Answers {@link Command.ReadChanges} from this node's {@link ChangeLog}. It makes one read of the store at a time, and that
 * serves every waiting call for the same tables whose place it passes, as those of all watches do after a reset.
 */
public final class ChangeReads {
    private static final long PATIENCE_NANOS = TimeUnit.SECONDS.toNanos(2);
    private static final long RETRY_NANOS = TimeUnit.MILLISECONDS.toNanos(5);
    /** A store that has failed never calls back. */
    private static final long LONGEST_READ_NANOS = TimeUnit.SECONDS.toNanos(5);

    private static final int BACKUP_PAGE_BYTES = 1 << 20;
    private static final int MOST_WAITING = 1024;
    /** One pass answers with this much. Bytes that are only searched count a sixteenth. */
    private static final long SHARED_BYTES = 2 << 20;

    private static final class Call {
        final ClientConnection connection;
        final long sequence;
        final Command.ReadChanges command;
        final Runnable onAnswered;
        final long giveUpNanos;
        /** No commit that it asks for is later in the disk log. Negative until that is known. */
        long diskIndex = -1;
        /** It is later than the one that was asked for, if a reset may have moved commits past that. */
        Version until;

        Call(
                ClientConnection connection,
                long sequence,
                Command.ReadChanges command,
                Runnable onAnswered,
                long nowNanos) {
            this.connection = connection;
            this.sequence = sequence;
            this.command = command;
            this.until = command.until();
            this.onAnswered = onAnswered;
            this.giveUpNanos = nowNanos + PATIENCE_NANOS;
        }
    }

    private record Read(List<Call> calls, long startNanos) {}

    private final Clock clock;
    private final Store store;
    private final DiskState disk;
    private final Supplier<MemoryState> memory;
    private final BooleanSupplier isWhole;
    private final SequencedSet<Call> waiting = new LinkedHashSet<>();
    private final Places places = new Places(MOST_WAITING);
    /** The credentials that have calls waiting, in the order of their turns to read. */
    private final SequencedSet<String> turns = new LinkedHashSet<>();

    private @Nullable Read reading;
    private long nextTryNanos;
    private long answeredBytes;
    private long readEndedNanos = Long.MIN_VALUE;

    /** @param isWhole whether the memory state is fit to be read */
    public ChangeReads(
            Clock clock, Store store, DiskState disk, Supplier<MemoryState> memory, BooleanSupplier isWhole) {
        this.clock = clock;
        this.store = store;
        this.disk = disk;
        this.memory = memory;
        this.isWhole = isWhole;
    }

    public void add(ClientConnection connection, long sequence, Command.ReadChanges command, Runnable onAnswered) {
        Call call = new Call(
                connection, sequence, fromTheLogsStart(pastAPlannedSwitch(command)), onAnswered, clock.nowNanos());
        boolean hasPlace = places.hasRoom(connection.principal(), 1);
        places.add(connection.principal(), 1);
        waiting.add(call);
        turns.add(connection.principal());
        nextTryNanos = 0;
        orRefuse(call, () -> {
            Failure.checkLimit(command.tables().size(), Limits.TABLES_PER_WATCH, "tables in a watch");
            checkFit();
            if (!hasPlace) {
                throw ErrorCode.OVERLOADED.failure("too many calls wait for this node's change log");
            }
        });
    }

    private Optional<Takeover> takeoverOf(Command.ReadChanges command) {
        Schema schema = schema();
        List<Table> tables = command.tables().stream()
                .flatMap(name -> schema.find(name).stream())
                .toList();
        return command.isForBackup() || Generations.of(command.after().epoch()) == Generations.of(disk.epoch())
                ? Optional.empty()
                : Takeover.of(command.after(), tables, disk.site(memory.get().clusterId()), disk.changeLog())
                        .filter(takeover -> takeover.start().compareTo(command.until()) <= 0);
    }

    private Command.ReadChanges pastAPlannedSwitch(Command.ReadChanges command) {
        return takeoverOf(command)
                .filter(takeover -> !takeover.mayHaveLost())
                .map(takeover -> command.from(takeover.start(), HistoryPosition.UNKNOWN))
                .orElse(command);
    }

    /** A watch from before a log that has every commit loses nothing by starting there. */
    private Command.ReadChanges fromTheLogsStart(Command.ReadChanges command) {
        ChangeLog log = disk.changeLog();
        if (command.isForBackup()
                || !log.hasEveryCommit()
                || log.reaches(command.after())
                || !log.reaches(command.until())) {
            return command;
        }
        Schema schema = schema();
        boolean hadPredecessor = command.tables().stream()
                .flatMap(name -> schema.find(name).stream())
                .anyMatch(table ->
                        schema.identities().of(table.id()).nameFreedAt().epoch() > 0);
        return hadPredecessor ? command : command.from(log.start(), command.seen());
    }

    private void checkFit() {
        // A disk that has yet to hear of a promotion would take the old site's versions for its own.
        if (!isWhole.getAsBoolean()
                || !disk.changeLog().hasBegun()
                || Generations.of(disk.epoch()) < Generations.of(memory.get().epoch())) {
            throw ErrorCode.UNAVAILABLE.failure("this node has no change log, or is not caught up");
        }
    }

    /** Returns the nanoseconds until it has more to do. */
    public long poll(long nowNanos) {
        while (!waiting.isEmpty() && nowNanos >= waiting.getFirst().giveUpNanos) {
            Call late = waiting.getFirst();
            // A client shuns a node that is unavailable, which would move all its watches from one busy node to the
            // next.
            boolean isBusy = isReady(late) && nowNanos < readEndedNanos + PATIENCE_NANOS / 2;
            refuse(
                    late,
                    (isBusy ? ErrorCode.OVERLOADED : ErrorCode.UNAVAILABLE)
                            .failure("this node could not read its change log in time"));
        }
        if (waiting.isEmpty()) {
            return Long.MAX_VALUE;
        }
        if (nowNanos >= nextTryNanos) {
            nextTryNanos = nowNanos + RETRY_NANOS;
            if (reading == null || nowNanos - reading.startNanos > LONGEST_READ_NANOS) {
                nextInTurn().ifPresent(call -> {
                    turns.addLast(call.connection.principal());
                    nextTryNanos = nowNanos;
                    orRefuse(call, () -> read(call, nowNanos));
                });
            }
        }
        return Math.max(0, nextTryNanos - nowNanos);
    }

    private Optional<Call> nextInTurn() {
        Map<String, Call> oldestReady = new HashMap<>();
        waiting.forEach(
                call -> oldestReady.computeIfAbsent(call.connection.principal(), _ -> isReady(call) ? call : null));
        turns.removeIf(credential -> !places.isHeldBy(credential));
        return turns.stream().map(oldestReady::get).filter(Objects::nonNull).findFirst();
    }

    private boolean isReady(Call call) {
        call.until = disk.changeLog().epochs().covering(call.command.until());
        LogWatermark committed = memory.get().committed();
        if (call.diskIndex < 0 && isWhole.getAsBoolean() && hasApplied(call.command.until())) {
            call.diskIndex = committed.publishedDiskIndex();
        }
        long lastMoved = call.until.position() - Version.END_OF_EPOCH;
        return call.diskIndex >= 0
                && disk.epoch() >= call.until.epoch()
                && (disk.writtenThrough() >= Math.max(call.diskIndex, lastMoved)
                        || disk.changesWrittenThrough().compareTo(call.until) >= 0);
    }

    private boolean hasApplied(Version version) {
        return new Version(memory.get().epoch(), memory.get().committed().position()).compareTo(version) >= 0;
    }

    private void read(Call first, long nowNanos) {
        if (answerIfGap(first)) {
            return;
        }
        Command.ReadChanges command = first.command;
        Schema wanted = Schema.ofOnly(tablesOf(command));
        Read read = new Read(
                waiting.stream()
                        .filter(call -> call.command.tables().equals(command.tables())
                                && pageBytesOf(call.command) == pageBytesOf(command)
                                && isReady(call))
                        .toList(),
                nowNanos);
        reading = read;
        ChangeLog log = disk.changeLog();
        ChangeLogSlice.read(
                store,
                log,
                command.after(),
                read.calls.stream()
                        .map(call -> call.until)
                        .max(Comparator.naturalOrder())
                        .orElseThrow(),
                tableId -> command.isForBackup() || wanted.withId(tableId) != null,
                pageBytesOf(command),
                slice -> {
                    onEnded(read);
                    if (log.equals(disk.changeLog())) {
                        share(slice, command.after(), read.calls);
                    }
                });
    }

    private static int pageBytesOf(Command.ReadChanges command) {
        int usual = command.isForBackup() ? BACKUP_PAGE_BYTES : Command.ReadChanges.USUAL_BYTES;
        return Math.clamp(command.creditBytes(), usual, Command.ReadChanges.MOST_CREDIT_BYTES);
    }

    private void onEnded(Read read) {
        readEndedNanos = clock.nowNanos();
        reading = read.equals(reading) ? null : reading;
        nextTryNanos = 0;
    }

    private void share(ChangeLogSlice slice, Version start, List<Call> calls) {
        answeredBytes = 0;
        for (Call call : calls) {
            Version after = call.command.after();
            boolean isPassed =
                    !call.command.isForBackup() && after.compareTo(start) > 0 && after.compareTo(slice.through()) < 0;
            if ((after.equals(start) || isPassed) && answeredBytes < SHARED_BYTES && waiting.contains(call)) {
                answeredBytes += slice.bytes() / 16;
                orRefuse(call, () -> answer(call, slice));
            }
        }
    }

    private void answer(Call call, ChangeLogSlice slice) {
        Command.ReadChanges command = call.command;
        if (answerIfGap(call)) {
            return;
        } else if (!call.connection.hasRoomForAnswer()) {
            throw ErrorCode.OVERLOADED.failure("earlier answers are still unread");
        } else if (command.isForBackup()) {
            String withheld = memory.get().tables().quarantine().describe(Set.of(Storage.DISK));
            if (!withheld.isEmpty()) {
                throw ErrorCode.UNAVAILABLE.failure(withheld);
            }
            long expiryMillis = memory.get().expiryClock().notedMillis();
            succeed(
                    call,
                    slice.forBackup(disk.changeLog(), schema(), expiryMillis, call.connection)
                            .encode());
            return;
        }
        byte[] prefix = Keys.encodePrefix(tablesOf(command).getFirst(), command.prefix());
        ChangePage page = slice.forWatch(
                command.after(),
                call.until,
                prefix,
                schema(),
                disk,
                memory.get().published());
        if (!page.runs().isEmpty()) {
            Coverage.WATCH_READ_CHANGE_LOG.mark();
        }
        succeed(call, ChangePageCodec.encode(page));
    }

    private boolean answerIfGap(Call call) {
        checkFit();
        Command.ReadChanges command = call.command;
        ChangeLog log = disk.changeLog();
        List<Table> tables = tablesOf(command);
        if (mayGoOn(command)
                && tables.stream()
                        .noneMatch(table -> schema().identities().isDropInDoubt(table.id(), command.after()))) {
            tables.forEach(table -> memory.get().tables().quarantine().check(TableRef.of(table)));
            memory.get().tables().quarantine().check(TableRef.CHANGE_LOG);
            return false;
        }
        Version end = takeoverOf(command).map(Takeover::start).orElse(call.until);
        HistoryPosition seen = end.epoch() < log.start().epoch()
                ? HistoryPosition.UNKNOWN
                : ChangeLogSlice.seenOf(end, disk, memory.get().published());
        succeed(
                call,
                command.isForBackup()
                        ? new RedoPage(true, command.until(), log.head(), 0, List.of()).encode()
                        : ChangePageCodec.encode(ChangePage.gapThrough(end, seen)));
        return true;
    }

    private boolean mayGoOn(Command.ReadChanges command) {
        ChangeLog log = disk.changeLog();
        Version after = command.after();
        if (command.isForBackup()) {
            return log.reaches(after);
        } else if (command.isReplay() && after.compareTo(log.trustedAfter()) < 0) {
            // What a site has logged as a standby lacks the old rows, and merges commits.
            return log.canReplayFrom(after)
                    && Generations.of(after.epoch()) == Generations.of(disk.epoch())
                    && !Generations.isStandby(after.epoch());
        }
        return log.reaches(after) && !mayHaveSeenWrongRows(after, command.seen());
    }

    private boolean mayHaveSeenWrongRows(Version after, HistoryPosition seen) {
        return !disk.changeLog().epochs().includes(after.epoch(), seen)
                || after.compareTo(disk.changeLog().trustedAfter()) < 0
                || (after.epoch() == memory.get().epoch()
                        && after.position() <= Invalidation.DISK.notedIn(memory.get()));
    }

    /** Either log may be ahead of the other on this node. */
    private Schema schema() {
        Schema published = memory.get().committed().schema();
        return published.revision() > disk.schema().revision() ? published : disk.schema();
    }

    private List<Table> tablesOf(Command.ReadChanges command) {
        List<Table> tables = new ArrayList<>();
        for (String name : command.tables()) {
            Table table = schema().table(name);
            Identities known = schema().identities();
            if (command.after().epoch() > 0
                    && known.of(table.id()).nameFreedAt().compareTo(command.after()) > 0
                    && !known.isDropInDoubt(table.id(), command.after())) {
                throw ErrorCode.NO_SUCH_TABLE.failure("the table " + name + " was dropped");
            } else if (!TableRef.of(table).onDisk()) {
                throw ErrorCode.BAD_REQUEST.failure(
                        name + " is a memory table, which cannot share a watch with a disk table");
            } else if (!tables.isEmpty() && !command.prefix().isEmpty()) {
                throw ErrorCode.BAD_REQUEST.failure("a watch of several tables takes no prefix");
            }
            tables.add(table);
        }
        return tables;
    }

    private void orRefuse(Call call, Runnable step) {
        try {
            step.run();
        } catch (Failure failure) {
            refuse(call, failure);
        }
    }

    private void refuse(Call call, Failure failure) {
        end(call, new Reply.Failed(call.sequence, memory.get().epoch(), failure.code(), failure.getMessage()));
    }

    private void succeed(Call call, byte[] result) {
        answeredBytes += result.length;
        end(call, new Reply.Done(call.sequence, memory.get().epoch(), 0, result));
    }

    private void end(Call call, Reply reply) {
        waiting.remove(call);
        places.add(call.connection.principal(), -1);
        call.onAnswered.run();
        call.connection.send(reply);
    }
}
