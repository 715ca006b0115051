package io.twinlog.client;

import io.twinlog.client.internal.Call;
import io.twinlog.client.internal.OpenTransactions;
import io.twinlog.client.internal.Statement;
import io.twinlog.protocol.Command;
import io.twinlog.protocol.Command.Ending;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.program.Step;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.OptionalInt;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * The round trips of one run of a transaction's function, one at a time. For as long as it can, it keeps nothing on the lock
 * manager: it reads from any node and holds its writes back. The first trip that does go to the lock manager, usually the
 * commit, repeats all of that in order, and fails unless each read returns what the function saw.
 */
final class Attempt {
    /** The ways in which an attempt can read. Each falls back to the next. */
    enum Mode {
        STALE,
        CURRENT,
        LOCKED
    }

    // An attempt that passes either of these takes locks, so that the program which checks its reads stays small.
    private static final int MOST_STEPS = 256;
    private static final int MOST_BYTES = 256 << 10;

    /** With more, a second attempt without locks would probably fail its checks too. */
    private static final int FEW_PIECES = 16;

    /** A second attempt of so few trips may read from the lock manager, though each then takes a round of the log. */
    private static final int FEW_TRIPS = 2;

    /** So often it may join a row's queue again. After that it locks all that it reads, which costs the row's holder its turn. */
    private static final int MOST_FAILED_GRANTS = 4;

    private static final byte[] NO_RESULTS = {};

    private final Calls calls;
    private final Client client;
    private final Call.Terms asked;
    private final OpenTransactions.Ticket ticket;

    /** Kept across attempts, so that a transaction which keeps losing becomes the oldest and wins. */
    private final long age;

    private final Mode mode;
    private List<Pieces.Seen> unchecked = new ArrayList<>();
    private final List<Step> heldWrites = new ArrayList<>();

    /** The terms of the attempt's calls. From the first read on, they name the epoch that it saw. */
    private Call.Terms terms;

    private int steps;
    private long bytes;
    private boolean hasRead;
    private int tripCount;

    /** A follower's current read adds two entries to the log, where the lock manager's shares one with other calls. */
    private boolean readsFromManager;

    private boolean hasReadThatCanFail;
    private volatile boolean wantsLocks;
    private @Nullable LockedTrips locked;
    private @Nullable Result currentRead;
    private ReadAhead.@Nullable Trip lastTrip;
    private Mode next;

    /** For its transaction's first hot row. It takes no second, so it never waits for one while it holds locks. */
    private RowTurns.@Nullable Turn turn;

    /** The reads that its transaction has lost a fight over, which stay hot for it whatever others find. */
    private List<Integer> contended = List.of();

    /** Whether its transaction has so many steps that it must wait for one of the {@link LongTurns} before it takes locks. */
    private boolean isLong;

    private TurnLine.@Nullable Turn longTurn;
    private int lockedSteps;
    private int failedGrants;

    Attempt(Calls calls, Call.Terms terms, OpenTransactions.Ticket ticket, long age, Mode mode) {
        this.ticket = ticket;
        this.calls = calls;
        this.client = calls.client();
        this.terms = terms;
        this.asked = terms;
        this.age = age;
        this.mode = mode;
        this.next = mode;
        this.wantsLocks = mode == Mode.LOCKED;
    }

    /** The next run of the function, if this attempt has failed. */
    Attempt next() {
        Attempt following = new Attempt(calls, asked, ticket, age, next);
        following.turn = turn;
        following.contended = contended;
        following.isLong = isLong;
        following.failedGrants = failedGrants;
        following.readsFromManager = next == Mode.CURRENT && tripCount <= FEW_TRIPS && hasManyCallers();
        return following;
    }

    /** For the last attempt. */
    void endTurn() {
        endLongTurn(false);
        if (turn != null) {
            client.rowTurns.end(turn);
        }
    }

    private void endLongTurn(boolean foundNoRoom) {
        if (longTurn != null) {
            client.longTurns.end(longTurn, foundNoRoom);
            longTurn = null;
        }
    }

    boolean fallsBack() {
        return next != mode;
    }

    void takeLocks() {
        wantsLocks = true;
    }

    /** For an attempt that has failed, perhaps in a trip that the lock manager knows nothing of. */
    void abandon(boolean foundNoRoom) {
        if (locked != null) {
            locked.releaseIfResting();
        }
        isLong |= foundNoRoom && lockedSteps > FEW_PIECES;
        endLongTurn(foundNoRoom);
    }

    boolean resetProvesNotApplied() {
        return locked != null && locked.resetProvesNotApplied();
    }

    /** @param readFollows whether the function would learn of the writes' errors before its end */
    CompletableFuture<Result> write(Piece writes, boolean readFollows) {
        if (!isFree(writes) || (readFollows && !canWait(writes.steps()))) {
            return underLocks(Ending.CONTINUE, writes);
        }
        note(writes, NO_RESULTS);
        return nothingToSend();
    }

    /** @param writeCount how many of the piece's steps are quiet writes that come before its read */
    CompletableFuture<Result> read(Piece piece, int writeCount) {
        List<Step> writes = piece.steps().subList(0, writeCount);
        List<Step> reads = piece.steps().subList(writeCount, piece.steps().size());
        if (!isFree(piece)
                || !canWait(writes)
                || Overlap.mayChange(writes, reads)
                || Overlap.mayChange(heldWrites, reads)) {
            return underLocks(Ending.CONTINUE, piece);
        }
        Piece read = writeCount == 0 ? piece : client.pieces.of(reads);

        if (read.statement().mayWrite()) {
            return underLocks(Ending.CONTINUE, piece);
        }
        Result ahead = takeReadAhead(read);
        OptionalInt hotRow = firstHot(HotRows.hashes(read, unchecked.size() + Math.min(writeCount, 1)));
        if (hotRow.isPresent() && canWait(reads)) {
            return turn != null ? readHotRow(writes, read) : awaitTurn(hotRow.getAsInt(), writes, read);
        } else if (ahead != null) {
            onRead(writes, read, ahead);
            return answered(ahead);
        }
        // A client's only caller starts with a current read, since it has probably just written.
        // That read costs a round of the log, and makes the node catch up, so later ones can be stale.
        boolean stale = !readsFromManager && (tripCount > 0 || (mode == Mode.STALE && hasManyCallers()));
        tripCount++;
        return new UnlockedRead(piece, writes, read, stale).send(new ReadAhead.Trip(read, table -> true));
    }

    private boolean hasManyCallers() {
        return client.concurrency.hasManyCallers(client.transactions.count(), client.timing.now());
    }

    private @Nullable Result takeReadAhead(Piece next) {
        ReadAhead.Trip before = lastTrip;
        lastTrip = null;
        return before == null ? null : before.onNext(next, client.timing);
    }

    private final class UnlockedRead {
        private final CompletableFuture<Result> answer = calls.promise();
        private final Piece whole;
        private final List<Step> writes;
        private final Piece read;
        private final boolean stale;

        UnlockedRead(Piece whole, List<Step> writes, Piece read, boolean stale) {
            this.whole = whole;
            this.writes = writes;
            this.read = read;
            this.stale = stale;
        }

        CompletableFuture<Result> send(ReadAhead.Trip trip) {
            Piece sent = trip.toSend();
            Command command = readsFromManager
                    ? new Command.Run(sent.statement().inline(), sent.arguments())
                    : new Command.Read(sent.statement().inline(), sent.arguments(), stale);
            client.transactions.onTripBegun(ticket);
            calls.readForCheck(
                    command, sent.statement(), trip.readsAhead() ? halfOfTheTime() : terms, (result, error) -> {
                        client.transactions.onTripEnded(ticket);
                        if (result != null) {
                            currentRead = stale ? null : result;
                            answer.complete(onAnswer(trip, writes, read, result));
                        } else {
                            onFailure(trip, Objects.requireNonNull(error));
                        }
                    });
            return answer;
        }

        /** A row that the function may not want could wait for a disk that hangs. */
        private Call.Terms halfOfTheTime() {
            long half = (terms.deadline() - client.timing.now()) / 2;
            return new Call.Terms(
                    terms.deadline() - half,
                    terms.timeout() / 2,
                    terms.epoch(),
                    null,
                    terms.wanted(),
                    terms.suspicion());
        }

        private void onFailure(ReadAhead.Trip trip, TwinlogException error) {
            if (trip.readsAhead()) {
                trip.onFailure();
                var unused = send(new ReadAhead.Trip(read, table -> false));
            } else if (isOutOfTimeOrRoom(error)) {
                answer.completeExceptionally(Promise.wrap(error));
            } else {
                // The node may be behind, so only the lock manager's error counts.
                var unused = underLocks(Ending.CONTINUE, whole).whenComplete((second, failure) -> {
                    if (failure == null) {
                        answer.complete(second);
                    } else {
                        answer.completeExceptionally(failure);
                    }
                });
            }
        }
    }

    private Result onAnswer(ReadAhead.Trip trip, List<Step> writes, Piece read, Result whole) {
        Result asked = trip.onAnswer(whole, client.timing.now());
        lastTrip = trip;
        onRead(writes, read, asked);
        return asked;
    }

    private OptionalInt firstHot(int[] rows) {
        for (int row : rows) {
            if (client.hotRows.contains(row, client.timing) || (!contended.isEmpty() && contended.contains(row))) {
                return OptionalInt.of(row);
            }
        }
        return OptionalInt.empty();
    }

    /** Earlier reads may have changed during a long wait. Finding that out at the commit would waste the row's time too. */
    private CompletableFuture<Result> awaitTurn(int row, List<Step> writes, Piece read) {
        long askedAt = client.timing.now();
        turn = client.rowTurns.ask(row, terms);
        return turn.begun.thenCompose(begun -> hasRead && client.timing.now() - askedAt > TurnLine.LONG_WAIT_NANOS
                ? runAgain(mode, 0, "it waited long for a row")
                : readHotRow(writes, read));
    }

    /**
     * Locks this read alone, so that those who want the row queue for it while they hold nothing else. They queue in the order
     * of arrival: by their first age, a late one would wound the holder. The earlier reads are checked as the lock is granted, so
     * that an attempt which can no longer commit does not take up the row's time.
     */
    private CompletableFuture<Result> readHotRow(List<Step> writes, Piece read) {
        boolean mayAddReads = read.steps().size() == 1;
        boolean checks = mayAddReads && hasRead && locked == null && heldWrites.isEmpty() && steps <= FEW_PIECES;
        ReadAhead.Trip trip = new ReadAhead.Trip(read, table -> mayAddReads && isInMemory(table));
        Piece sent;
        try {
            sent = checks ? client.pieces.chain(unchecked, trip.toSend()) : trip.toSend();
        } catch (TwinlogException pastALimit) {
            return judge(pastALimit);
        }
        return trips(client.steadyMicros())
                .send(mayAddReads ? Ending.CONTINUE_WITH_ONE_STEP_LOCKED : Ending.CONTINUE, sent)
                .exceptionallyCompose(thrown -> judgeHotRead(trip, checks, TwinlogException.unwrap(thrown)))
                .thenApply(result -> onAnswer(trip, writes, read, result));
    }

    private CompletableFuture<Result> judgeHotRead(ReadAhead.Trip trip, boolean checked, Throwable thrown) {
        if (thrown instanceof TwinlogException error) {
            if (trip.readsAhead() && mayComeFromReadingAhead(error)) {
                trip.onFailure();
                return runAgain(Mode.LOCKED, error.epoch(), error.getMessage());
            } else if (checked && error.code() == ErrorCode.CONFLICT && failedGrants++ < MOST_FAILED_GRANTS) {
                return runAgain(Mode.CURRENT, error.epoch(), error.getMessage());
            }
        }
        return judge(thrown);
    }

    private boolean mayComeFromReadingAhead(TwinlogException error) {
        return error.code() != ErrorCode.CONFLICT && !isOutOfTimeOrRoom(error) && !client.core.isClosed();
    }

    private boolean isInMemory(String table) {
        return client.catalog
                .newest()
                .find(table)
                .filter(known -> known.definition().storage() == Storage.MEMORY)
                .isPresent();
    }

    private LockedTrips trips(long withAge) {
        locked = locked != null ? locked : new LockedTrips(calls, terms, asked, withAge);
        return locked;
    }

    private boolean isOutOfTimeOrRoom(TwinlogException error) {
        return client.timing.now() >= terms.deadline()
                || error.code() == ErrorCode.TIMED_OUT
                || error.code() == ErrorCode.OVERLOADED;
    }

    private void onRead(List<Step> writes, Piece read, Result result) {
        if (!writes.isEmpty()) {
            note(client.pieces.of(writes), NO_RESULTS);
        }
        note(read, result.encodedForCheck());
        hasReadThatCanFail |= !canWait(read.steps());
        if (!hasRead) {
            hasRead = true;
            terms = new Call.Terms(
                    terms.deadline(), terms.timeout(), result.epoch(), null, terms.wanted(), terms.suspicion());
        }
    }

    private void note(Piece piece, byte[] results) {
        unchecked.add(new Pieces.Seen(piece, results));
        steps += piece.steps().size();
        bytes += piece.bytes() + results.length;
        if (piece.statement().mayWrite()) {
            heldWrites.addAll(piece.steps());
        }
    }

    private boolean isFree(Piece piece) {
        boolean free = !wantsLocks && staysShortWith(piece);
        for (Step step : piece.steps()) {
            free &= !(step instanceof Step.LockTable || step instanceof Step.Check);
        }
        return free;
    }

    private boolean staysShortWith(Piece piece) {
        return steps + piece.steps().size() <= MOST_STEPS
                && bytes + piece.bytes() <= MOST_BYTES
                && (steps <= FEW_PIECES || !client.transactions.isCrowdedOut(ticket));
    }

    /** Whether none of the steps has a condition, whose failure a function expects to hear of at its next read. */
    private boolean canWait(List<Step> some) {
        for (Step step : some) {
            if (step instanceof Step.Abort || (step instanceof Step.Row row && hasCondition(row))) {
                return false;
            }
        }
        return true;
    }

    private boolean hasCondition(Step.Row row) {
        return row.expect() != null
                || row.operation() == Step.RowOperation.INSERT
                || (row.writes()
                        && client.catalog
                                .newest()
                                .find(row.table())
                                .map(Attempt::hasUniqueIndex)
                                .orElse(true));
    }

    private static boolean hasUniqueIndex(Table table) {
        return table.indexes().stream().anyMatch(index -> index.definition().unique());
    }

    CompletableFuture<Result> commit(Piece last) {
        var unused = takeReadAhead(Piece.EMPTY);
        if (currentRead != null
                && unchecked.size() == 1
                && locked == null
                && last.steps().isEmpty()) {
            // A single current read is serializable by itself, so it needs no commit.
            return answered(currentRead);
        }
        if (turn != null
                && !wantsLocks
                && heldWrites.isEmpty()
                && !last.statement().mayWrite()) {
            // It has held up the row's writers for nothing, and so would the next run of its function.
            client.hotRows.markFutile(turn.row, client.timing);
        }
        boolean oneShot =
                locked == null && (isFree(last) || (!wantsLocks && last.steps().isEmpty()));
        return oneShot ? afterChecks(last, this::runOneShot) : underLocks(Ending.COMMIT, last);
    }

    /** Succeeds only if all that the function has read was true together. */
    CompletableFuture<Result> rollBack() {
        unchecked.removeIf(seen -> seen.piece().statement().mayWrite());
        if (locked != null) {
            return afterChecks(Piece.EMPTY, chain -> trips(age).send(Ending.ROLL_BACK, chain));
        }
        return unchecked.isEmpty() ? nothingToSend() : afterChecks(Piece.EMPTY, this::runOneShot);
    }

    private CompletableFuture<Result> nothingToSend() {
        return answered(new Result(new Reply.Done(0, 0, 0, NO_RESULTS), client.catalog.namesOf(Schema.EMPTY)));
    }

    private CompletableFuture<Result> answered(Result result) {
        CompletableFuture<Result> done = calls.promise();
        done.complete(result);
        return done;
    }

    private CompletableFuture<Result> runOneShot(Piece piece) {
        Statement statement = piece.statement();
        CompletableFuture<Result> answer = calls.promise();
        client.transactions.onTripBegun(ticket);
        Command command = new Command.Run(statement.inline(), piece.arguments());
        calls.submit(command, statement, statement.mayWrite(), terms, (result, error) -> {
            client.transactions.onTripEnded(ticket);
            var unused = error == null ? answer.complete(result) : answer.completeExceptionally(Promise.wrap(error));
        });
        return answer;
    }

    private CompletableFuture<Result> underLocks(Ending ending, Piece piece) {
        wantsLocks = true;
        lastTrip = null;
        next = locked == null || ending == Ending.CONTINUE ? Mode.LOCKED : next;
        lockedSteps += piece.steps().size();
        isLong |= !staysShortWith(piece);
        if (!isLong || locked != null || ending != Ending.CONTINUE) {
            return sendUnderLocks(ending, piece);
        }
        // The wait counts as a trip, so that fewer transactions begin while many wait here.
        client.transactions.onTripBegun(ticket);
        longTurn = client.longTurns.ask(terms);
        return longTurn.begun
                .whenComplete((begun, tooLate) -> client.transactions.onTripEnded(ticket))
                .thenCompose(begun -> sendUnderLocks(ending, piece));
    }

    private CompletableFuture<Result> sendUnderLocks(Ending ending, Piece piece) {
        LockedTrips trips = trips(age);
        if (unchecked.isEmpty() || (piece.steps().size() <= MOST_STEPS && piece.bytes() <= MOST_BYTES)) {
            return afterChecks(piece, chain -> trips.send(ending, chain));
        }
        return afterChecks(Piece.EMPTY, chain -> trips.send(Ending.CONTINUE, chain))
                .thenCompose(checked -> trips.send(ending, piece));
    }

    /** Sends the piece, after all that the lock manager has yet to see. */
    private CompletableFuture<Result> afterChecks(Piece piece, Function<Piece, CompletableFuture<Result>> sender) {
        if (unchecked.isEmpty()) {
            return sender.apply(piece);
        }
        List<Pieces.Seen> sent = unchecked;
        unchecked = new ArrayList<>(0);
        try {
            return sender.apply(client.pieces.chain(sent, piece)).exceptionallyCompose(thrown -> {
                Throwable error = TwinlogException.unwrap(thrown);
                if (error instanceof TwinlogException failure && failure.code() == ErrorCode.CONFLICT) {
                    noteConflict(sent, piece);
                }
                return judge(error);
            });
        } catch (TwinlogException pastALimit) {
            return judge(pastALimit);
        }
    }

    /** An error stands only if it came after the checks, or says nothing about the data. */
    private CompletableFuture<Result> judge(Throwable thrown) {
        if (!(thrown instanceof TwinlogException error)) {
            return CompletableFuture.failedFuture(thrown);
        } else if (error.code() == ErrorCode.CONFLICT) {
            next = afterConflict();
        } else if (error.code() == ErrorCode.WRONG_EPOCH && asked.epoch() == 0) {
            return runAgain(afterConflict(), error.epoch(), "a reset followed its reads");
        } else if (mayPrecedeChecks(error)) {
            return runAgain(Mode.LOCKED, error.epoch(), error.getMessage());
        }
        return CompletableFuture.failedFuture(error);
    }

    private Mode afterConflict() {
        return next == Mode.STALE ? Mode.CURRENT : Mode.LOCKED;
    }

    private boolean mayPrecedeChecks(TwinlogException error) {
        return switch (error.code()) {
            case CONDITION_FAILED, ABORTED -> hasReadThatCanFail;
            case BAD_REQUEST, NO_SUCH_TABLE, NO_SUCH_COLUMN, NO_SUCH_INDEX, WRONG_TYPE, TOO_LARGE, FORBIDDEN -> true;
            case INDEX_NOT_READY -> true;
            default -> false;
        };
    }

    /** The rows that it both read and wrote are taken for hot, if they are few. */
    private void noteConflict(List<Pieces.Seen> sent, Piece last) {
        if (sent.size() > FEW_PIECES) {
            next = Mode.LOCKED;
            return;
        }
        heldWrites.addAll(last.steps());
        contended = new ArrayList<>();
        for (int place = 0; place < sent.size(); place++) {
            Piece piece = sent.get(place).piece();
            int[] rows = piece.statement().mayWrite() ? new int[0] : HotRows.hashes(piece, place);
            for (int step = 0; step < rows.length; step++) {
                int row = rows[step];
                if (Overlap.mayChange(heldWrites, piece.steps().subList(step, step + 1))
                        && (mode != Mode.STALE || turn != null || !client.hotRows.isFutile(row, client.timing))) {
                    contended.add(row);
                    client.hotRows.add(row, client.timing);
                }
            }
        }
    }

    private CompletableFuture<Result> runAgain(Mode how, long epoch, @Nullable String why) {
        next = how;
        return CompletableFuture.failedFuture(TwinlogException.of(
                new Reply.Failed(0, epoch, ErrorCode.CONFLICT, "the transaction must run again: " + why)));
    }
}
