package io.twinlog.client.internal;

import io.twinlog.protocol.Command;
import io.twinlog.protocol.ErrorCode;
import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.Collection;
import java.util.List;
import java.util.Objects;
import java.util.function.BiConsumer;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;

/** The calls for the lock manager: their order, their credit, and running each at most once across failovers. */
final class LeaderSession {
    static final int MOST_CALLS = 16_384;
    private static final int WINDOW_BYTES = 16 << 20;
    private static final int CONFIRM_EVERY = 256;
    /** Half of what a lock manager keeps for a client however short of room it is. */
    private static final int CONFIRM_SOON_BYTES = 8 << 10;
    /** What it keeps for an outcome beside the result. */
    private static final int OUTCOME_BYTES = 20;

    private static final int CONFIRM_EXCEPTIONS = 4096;

    private static final String UNWANTED = "its caller no longer wants it";

    private final Timing timing;
    private final LeaderLocator locator;
    private final Catalog catalog;
    private final LongSupplier sequences;
    private final BiConsumer<Call, Reply.Failed> onRefused;
    private final UnsentCalls unsent = new UnsentCalls();
    private final SentCalls inFlight = new SentCalls();
    private final DiskLane diskLane = new DiskLane(MOST_CALLS, WINDOW_BYTES);
    private Reply.DiskCredit diskCredit = Reply.DiskCredit.UNLIMITED;
    private @Nullable Connection diskCreditFrom;
    private final LoadShedder shedder = new LoadShedder();

    /** How long the last call took that was answered in order, and its number. */
    private long lastFlight;

    private long lastTimed;
    private long bytesInFlight;

    /** Those of the calls in flight that were sent under an earlier attachment. A new lock manager may hold them back for long. */
    private long bytesSentAgain;

    private long lastSequence;
    private long sentAgainThrough;
    private Request.@Nullable FirstSent known;
    private Reply.@Nullable AnswerTables answerTables;
    private long answeredEpoch;
    private long answeredPosition;
    private long highestSettled;
    private int unconfirmed;
    private long unconfirmedResultBytes;
    private long lastConfirmed = -Timing.CONFIRM;
    private int confirmAfter = CONFIRM_EVERY;
    /** The nodes keep former names only while an outcome needs them, so none is confirmed while those are being asked for. */
    private long confirmFrom = Long.MIN_VALUE;

    LeaderSession(
            Timing timing,
            LeaderLocator locator,
            Catalog catalog,
            LongSupplier sequences,
            BiConsumer<Call, Reply.Failed> onRefused) {
        this.timing = timing;
        this.locator = locator;
        this.catalog = catalog;
        this.sequences = sequences;
        this.onRefused = onRefused;
    }

    boolean waiting() {
        return !inFlight.isEmpty() || !unsent.isEmpty();
    }

    void submit(Call call) {
        if (unsent.size() == 0) {
            shedder.onQueueEmpty();
        }
        if (call.place == 0 && !call.isRenewal()) {
            call.joinedAt = timing.recent();
            shedder.onJoined(call);
        }
        unsent.add(call);
        sendWhatFits();
    }

    /** The node had no room for this call. */
    void slowDown(Call refused) {
        unsent.ration(refused);
    }

    /** The client holds as many calls as it may. */
    void onOverflow() {
        Call first = unsent.first();
        if (first != null && locator.manager() != null) {
            shedder.onOverflow(first);
        }
    }

    void sendWhatFits() {
        Connection manager = locator.manager();
        while (manager != null) {
            boolean diskHasRoom =
                    diskLane.hasRoom(manager.equals(diskCreditFrom) ? diskCredit : Reply.DiskCredit.UNLIMITED);
            unsent.noteDiskRoom(diskHasRoom);
            Call call = unsent.first();
            if (call == null) {
                return;
            }
            long now = timing.recent();
            // What is kept back from a silent lock manager can still be refused cleanly, or sent to the next.
            if (manager.suspect(now) && !call.isRenewal()) {
                return;
            } else if (isTooLate(call, now)) {
                unsent.removeFirst();
                call.drop();
            } else if (call.epoch != 0 && isOfEndedEpoch(call)) {
                unsent.removeFirst();
                long epoch = session().epoch();
                String why = "the request is for epoch " + call.epoch + ", but the epoch is " + epoch;
                call.failed(new Reply.Failed(0, epoch, ErrorCode.WRONG_EPOCH, why));
            } else if (!fits(call, manager)) {
                return;
            } else if (!diskHasRoom && DiskLane.isFor(call, catalog.newest())) {
                unsent.holdFirstForDisk();
            } else if (call.wanted.getAsBoolean()) {
                unsent.removeFirst();
                send(call, manager, now);
            } else {
                unsent.removeFirst();
                call.abandon(false, UNWANTED);
            }
        }
    }

    /** Such calls pile up during a reset. Sent to be refused, they would keep the new lock manager from all that it can run. */
    private boolean isOfEndedEpoch(Call call) {
        long epoch = session().epoch();
        return call.epoch < epoch && call.command instanceof Command.Run && !Generations.isStandby(epoch);
    }

    /** A part that holds locks is sent even if it can only be refused, since that ends its transaction. */
    private boolean isTooLate(Call call, long now) {
        if (call.holdsLocks()) {
            return now >= call.deadline;
        }
        boolean late = now >= call.runBy();
        return call.isRenewal() ? late : shedder.sheds(call, late || call.isHopeless(lastFlight, now));
    }

    private boolean fits(Call call, Connection manager) {
        int calls = inFlight.size();
        if (call.isRenewal()) {
            return calls < 2 * MOST_CALLS;
        }
        return calls < MOST_CALLS
                && bytesInFlight - Math.min(bytesSentAgain, 2L * WINDOW_BYTES) < WINDOW_BYTES
                && manager.hasRoom()
                && (manager.hasCredit() || call.holdsLocks());
    }

    private void send(Call call, Connection manager, long now) {
        call.sequence = sequences.getAsLong();
        lastSequence = call.sequence;
        call.sendOn(manager, session(), call.runBy());
        call.firstSent = known;
        call.isOnlyAskedAbout = false;
        call.sentUnder = catalog.newest();
        call.sentAt = now;
        unsent.onSent(call);
        if (DiskLane.isFor(call, call.sentUnder)) {
            diskLane.onSent(call);
        }
        inFlight.add(call);
        bytesInFlight += call.bytes;
    }

    private Version session() {
        return Objects.requireNonNull(known).session();
    }

    /** Asks again about each call that may have taken effect. The others simply start over. */
    void onAttached(Connection manager, Reply.Attached attached) {
        catalog.learnForcedEpoch(attached.forcedEpoch());
        forgetFlights();
        shedder.onAttached(timing.recent());
        known = new Request.FirstSent(attached.session(), attached.diskPosition());
        inFlight.matching(call -> true)
                .forEach(call ->
                        call.onLost(Objects.requireNonNull(call.firstSent).diskPosition()));
        takeInFlight(call -> !call.hasEffect && !call.wanted.getAsBoolean())
                .forEach(call -> call.abandon(true, UNWANTED));
        List<Call> harmless = takeInFlight(call -> !call.hasEffect || wasSentOnlyToAStandby(call));
        bytesSentAgain = bytesInFlight;
        sentAgainThrough = lastSequence;
        inFlight.matching(call -> true).forEach(call -> askAbout(call, manager));
        for (Call call : harmless) {
            call.firstSent = null;
            if (call.command instanceof Command.Part) {
                call.fail(ErrorCode.CONFLICT, "the transaction's connection to the lock manager ended");
            } else {
                unsent.add(call);
            }
        }
        sendWhatFits();
    }

    /** A standby runs no write but those for its own role. */
    private static boolean wasSentOnlyToAStandby(Call call) {
        return Generations.isStandby(
                        Objects.requireNonNull(call.firstSent).session().epoch())
                && !(call.command instanceof Command.Site);
    }

    void tick(long now) {
        Connection manager = locator.manager();
        if (manager != null && manager.suspect(now)) {
            forgetFlights();
        }
        unsent.tick();
        sendWhatFits();
        confirmIfDue(now);
    }

    /** The first comes just before the connection becomes the lock manager's. */
    void onDiskCredit(Reply.DiskCredit credit, Connection from) {
        if (locator.manager() == null || from.equals(locator.manager())) {
            diskCredit = credit;
            diskCreditFrom = from;
            sendWhatFits();
        }
    }

    void onPong(Reply.Pong pong) {
        if (known != null && pong.diskPosition() > known.diskPosition()) {
            known = new Request.FirstSent(known.session(), pong.diskPosition());
        }
        sendWhatFits();
    }

    /**
     * Takes an answer only from the current attachment, since an earlier one's refusal says nothing of the copy sent
     * since.
     */
    void onDone(Reply.Done done, Connection manager) {
        Reply.AnswerTables tables = answerTables;
        answerTables = null;
        answeredEpoch = done.epoch();
        answeredPosition = done.position();
        Call call = settle(done.sequence());
        noteRan(call);
        if (call != null) {
            unconfirmedResultBytes += done.result().length;
            ColumnNames names = call.namesOf(done, manager.schema(), catalog);
            if (names.isLate()) {
                names = tables != null && tables.sequence() == done.sequence()
                        ? names.withPast(tables.tables())
                        : names;
                holdConfirmations();
            }
            call.done(done, names);
            afterAnswer();
        }
    }

    Version lastAnswered() {
        return new Version(answeredEpoch, answeredPosition);
    }

    void onTables(Reply.AnswerTables answer) {
        answerTables = answer;
        Call call = inFlight.get(answer.sequence());
        if (call != null && answer.tables().tables().isEmpty()) {
            call.isOnDisk = true;
        }
    }

    void holdConfirmations() {
        confirmFrom = timing.recent() + Timing.LATE_NAMES;
    }

    void onFailed(Reply.Failed failed) {
        // A shed call leaves no record, and overtakes all that wait. Confirming it would list each of those as an
        // exception.
        Call call = failed.code() == ErrorCode.OVERLOADED ? remove(failed.sequence()) : settle(failed.sequence());
        if (!failed.code().retryable()
                || (failed.code() == ErrorCode.CONFLICT && call != null && call.command instanceof Command.Run)) {
            noteRan(call);
        } else if (call != null) {
            noteFlight(call, false);
        }
        Connection manager = locator.manager();
        if (call != null && failed.code() == ErrorCode.ERASED && manager != null && call.lackedItsProgramOn(manager)) {
            askAgainWhole(call, manager);
        } else if (call != null) {
            call.firstSent = null;
            if (failed.code() == ErrorCode.ERASED && call.commitsOnlyOnDisk(catalog.newest())) {
                unsent.add(call);
            } else if (failed.code() == ErrorCode.TIMED_OUT && call.isOnlyAskedAbout) {
                call.abandon(false, UNWANTED);
            } else {
                onRefused.accept(call, failed);
            }
            afterAnswer();
        }
    }

    /** Returns the call, which has left no record, and is no longer in flight. */
    @Nullable
    Call onOutgrown(Reply.Outgrown outgrown) {
        Call call = remove(outgrown.sequence());
        if (call != null) {
            unsent.onRan(call);
            call.firstSent = null;
            call.outgrownBytes = outgrown.resultBytes();
            sendWhatFits();
        }
        return call;
    }

    /** It has no record, so a new number hides nothing. Only its program shows whether it could have committed without one. */
    private void askAgainWhole(Call call, Connection manager) {
        call.sequence = sequences.getAsLong();
        lastSequence = call.sequence;
        askAbout(call, manager);
        inFlight.add(call);
        bytesInFlight += call.bytes;
    }

    private void askAbout(Call call, Connection manager) {
        call.resent = true;
        call.isOnlyAskedAbout = !call.wanted.getAsBoolean();
        // A call with no time left cannot run, but is still answered from its record.
        call.sendOn(manager, session(), call.isOnlyAskedAbout ? timing.recent() : call.runBy());
    }

    /** A call that a later one has overtaken waited for a lock or a disk, as the next need not. */
    private void noteFlight(Call call, boolean ran) {
        if (call.sequence > lastTimed && !call.isRenewal()) {
            lastTimed = ran ? call.sequence : lastTimed;
            lastFlight = Math.max(ran ? 0 : lastFlight, timing.recent() - call.sentAt);
        }
    }

    /** After a silence or a failover, how long the calls now in flight take says nothing of the next ones. */
    private void forgetFlights() {
        lastTimed = lastSequence;
        lastFlight = 0;
    }

    private void noteRan(@Nullable Call call) {
        if (call != null) {
            noteFlight(call, true);
            shedder.onServed();
            unsent.onRan(call);
        }
    }

    private @Nullable Call settle(long sequence) {
        Call call = remove(sequence);
        if (call != null) {
            highestSettled = Math.max(highestSettled, sequence);
            unconfirmed++;
        }
        return call;
    }

    private @Nullable Call remove(long sequence) {
        Call call = inFlight.remove(sequence);
        if (call != null) {
            diskLane.onEnded(call);
        }
        int bytes = call == null ? 0 : call.bytes;
        bytesInFlight -= bytes;
        bytesSentAgain -= sequence <= sentAgainThrough ? bytes : 0;
        return call;
    }

    private void afterAnswer() {
        if (unconfirmed >= confirmAfter && timing.recent() >= confirmFrom) {
            confirm();
        }
        sendWhatFits();
    }

    /** A confirmation costs the cluster about as much as a call, so a few small outcomes wait for more. */
    private void confirmIfDue(long now) {
        boolean holdsMuch = (long) unconfirmed * OUTCOME_BYTES + unconfirmedResultBytes >= CONFIRM_SOON_BYTES;
        if (now >= confirmFrom && (holdsMuch || now - lastConfirmed >= Timing.CONFIRM)) {
            confirm();
        }
    }

    /** Lets the cluster forget the outcomes that have arrived. */
    void confirm() {
        Connection manager = locator.manager();
        if (unconfirmed == 0 || manager == null) {
            return;
        }
        long[] open = inFlight.below(highestSettled, CONFIRM_EXCEPTIONS).stream()
                .mapToLong(call -> call.sequence)
                .toArray();
        long below = open.length == CONFIRM_EXCEPTIONS ? open[open.length - 1] + 1 : highestSettled + 1;
        manager.send(new Request.Confirm(below, open));
        unconfirmed = 0;
        unconfirmedResultBytes = 0;
        lastConfirmed = timing.recent();
        confirmAfter = Math.max(CONFIRM_EVERY, open.length);
    }

    /** Gives up on the calls that match. */
    void abandon(Predicate<Call> which, String why) {
        for (Call call : takeInFlight(which)) {
            noteFlight(call, false);
            call.abandon(true, why);
        }
        unsent.take(which).forEach(call -> call.abandon(false, why));
        sendWhatFits();
    }

    void refuseUnsent(Reply.Rejected rejection) {
        unsent.take(call -> true).forEach(call -> call.fail(rejection.code(), rejection.message()));
    }

    private List<Call> takeInFlight(Predicate<Call> which) {
        List<Call> taken = inFlight.matching(which);
        taken.forEach(call -> settle(call.sequence));
        return taken;
    }

    static <T> List<T> take(Collection<T> calls, Predicate<T> which) {
        List<T> taken = new ArrayList<>();
        calls.removeIf(call -> which.test(call) && taken.add(call));
        return taken;
    }

    @Nullable
    Call sent(long sequence) {
        return inFlight.get(sequence);
    }
}
