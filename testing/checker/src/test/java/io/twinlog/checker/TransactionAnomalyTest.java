package io.twinlog.checker;

import io.twinlog.checker.Anomaly.Kind;
import io.twinlog.checker.history.Downtime;
import io.twinlog.checker.history.Elements;
import io.twinlog.checker.history.Key;
import io.twinlog.checker.history.Operation;
import io.twinlog.checker.history.Seating;
import io.twinlog.checker.history.Space;
import io.twinlog.checker.history.Stamp;
import io.twinlog.checker.history.Transaction;
import io.twinlog.checker.history.Verdict;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;

class TransactionAnomalyTest extends Script {
    private void loseMajority() {
        history.add(new Seating(List.of("n1", "n2", "n3"), 0, Long.MAX_VALUE));
        history.add(new Downtime("n1", now + 6, now + 8));
        history.add(new Downtime("n2", now + 7, now + 9));
    }

    private void staleRead(String version, Operation read) {
        history.add(new Transaction(0, Transaction.Style.STALE_READ, call(Verdict.COMMITTED, version), List.of(read)));
    }

    @Test
    void writeSkewAcrossMemoryAndDisk() {
        overlapFromHere();
        commit("1", read(X), append(D, 1));
        commit("1", read(D), append(X, 2));
        shows(Kind.NOT_SERIALIZABLE, 2);
    }

    @Test
    void lostUpdate() {
        commit("1.1", append(X, 1));
        commit("1.2", append(X, 2, 1));
        commit("1.3", append(X, 3, 1));
        shows(Kind.LOST_WRITE, 2);
    }

    @Test
    void diskRowLostInAReset() {
        commit("1.1", append(D, 1));
        loseMajority();
        commit("2.0", read(D));
        shows(Kind.LOST_WRITE, 2);
    }

    @Test
    void diskCommitThatAResetOvertookIsLost() {
        commit("1", append(D, 1));
        loseMajority();
        commit("2.1", append(D, 2));
        shows(Kind.LOST_WRITE, 2);
    }

    @Test
    void diskCommitThatAResetOvertookMayHaveBeenSeen() {
        overlapFromHere();
        commit("1", append(D, 1), append(X, 2));
        commit("1.5", read(D, 1), append(X, 3, 2));
        passes();
    }

    @Test
    void readThatMissesAnAcknowledgedWrite() {
        commit("1.1", append(X, 1));
        commit("1.2", append(X, 2, 1));
        commit("1.3", append(Y, 3));
        commit("1.1", read(X, 1));
        shows(Kind.REAL_TIME_ORDER, 2);
    }

    @Test
    void failedConditionIsARead() {
        commit("1.1", append(X, 1));
        commit("1.2", delete(X, 1));
        add(Verdict.CONDITION_FAILED, "1", read(X, 1));
        shows(Kind.REAL_TIME_ORDER, 2);
    }

    @Test
    void staleReadMayBeOld() {
        commit("1.1", append(X, 1));
        commit("1.2", append(X, 2, 1));
        staleRead("1.1", read(X, 1));
        staleRead("1.0", read(X));
        passes();
    }

    @Test
    void staleReadMustBeTrueOfItsVersion() {
        commit("1.1", append(X, 1));
        commit("1.2", append(X, 2, 1));
        staleRead("1.2", read(X, 1));
        shows(Kind.VERSION_ORDER, 2);
    }

    @Test
    void versionsAgainstTheOrderOfWrites() {
        overlapFromHere();
        commit("1.2", append(X, 1));
        commit("1.1", append(X, 2, 1));
        shows(Kind.VERSION_ORDER, 2);
    }

    @Test
    void versionGivenTwice() {
        overlapFromHere();
        commit("1.1", append(X, 1));
        commit("1.1", append(Y, 2));
        shows(Kind.VERSION_ORDER, 2);
    }

    @Test
    void answerFromAnEpochThatHasEnded() {
        commit("1.1", append(X, 1));
        loseMajority();
        commit("2.0", read(X));
        commit("1.1", read(X, 1));
        shows(Kind.VERSION_ORDER, 2);
    }

    @Test
    void refusedWriteIsVisible() {
        add(Verdict.NOT_APPLIED, "1", tryAppend(D, 1));
        commit("1.1", read(D, 1));
        shows(Kind.REFUSED_WRITE_VISIBLE, 2);
    }

    @Test
    void abandonedAttemptSawUncommittedData() {
        add(Verdict.CONDITION_FAILED, "1", tryAppend(X, 1));
        add(Verdict.NOT_APPLIED, "0", read(X, 1));
        shows(Kind.REFUSED_WRITE_VISIBLE, 2);
    }

    @Test
    void elementThatNobodyWrote() {
        commit("1.1", read(X, 7));
        shows(Kind.INVENTED, 1);
    }

    @Test
    void doubledEffect() {
        commit("1.1", append(X, 1));
        commit("1.2", read(X, 1, 1));
        shows(Kind.DOUBLED_EFFECT, 2);
    }

    @Test
    void ownWriteNotSeen() {
        commit("1.1", append(X, 1), read(X));
        shows(Kind.INCONSISTENT_ANSWER, 1);
    }

    @Test
    void mixedTransactionInDoubtShowsOnlyItsDiskPart() {
        commit("1.0", read(X));
        add(Verdict.UNKNOWN, "0", tryAppend(D, 1), tryAppend(X, 2));
        commit("1.1", read(D, 1), read(X));
        shows(Kind.HALF_APPLIED, 2);
    }

    @Test
    void mixedTransactionInDoubtShowsOnlyItsMemoryPart() {
        add(Verdict.UNKNOWN, "0", tryAppend(D, 1), tryAppend(X, 2));
        commit("1.1", read(D), read(X, 2));
        shows(Kind.HALF_APPLIED, 2);
    }

    @Test
    void resetTakesTheMemoryPartAlone() {
        commit("1.0", read(X));
        add(Verdict.UNKNOWN, "0", tryAppend(D, 1), tryAppend(X, 2));
        loseMajority();
        commit("2.0", read(D, 1), read(X));
        passes();
    }

    @Test
    void rowFromAnOlderEpoch() {
        commit("1.1", append(X, 1));
        loseMajority();
        commit("2.0", read(X, 1));
        shows(Kind.ROW_FROM_OLDER_EPOCH, 2);
    }

    @Test
    void erasedWriteInTheNewEpoch() {
        add(Verdict.ERASED, "2", tryAppend(X, 1));
        commit("2.1", read(X, 1));
        shows(Kind.ROW_FROM_OLDER_EPOCH, 2);
    }

    @Test
    void rangeMissesARow() {
        commit("1.1", append(X, 1), append(Y, 2));
        commit("1.1", new Operation.Range(Space.MEMORY, 0, 0, 4, Map.of(0, Elements.of(1))));
        shows(Kind.PHANTOM, 2);
    }

    @Test
    void twoInsertsIntoARangeThatEachSawEmpty() {
        overlapFromHere();
        commit("1", new Operation.Range(Space.MEMORY, 0, 0, 4, Map.of()), append(X, 1));
        commit("1", new Operation.Range(Space.MEMORY, 0, 0, 4, Map.of()), append(Y, 2));
        shows(Kind.PHANTOM, 2);
    }

    @Test
    void indexMissesARowThatMovedIntoIt() {
        commit("1.1", append(X, 1));
        commit("1.2", append(X, 2, 1));
        commit("1.2", new Operation.Tagged(Space.MEMORY, 0, 4, 0, Map.of()));
        shows(Kind.PHANTOM, 2);
    }

    @Test
    void indexKeepsARowThatMovedOut() {
        commit("1.1", append(X, 1));
        commit("1.1", new Operation.Tagged(Space.MEMORY, 0, 4, 0, Map.of(0, Elements.of(1))));
        shows(Kind.INCONSISTENT_ANSWER, 1);
    }

    @Test
    void deleteInDoubtExcusesOneNewBeginning() {
        commit("1.1", append(X, 1));
        add(Verdict.UNKNOWN, "0", new Operation.Delete(X, null));
        commit("1.3", append(X, 2));
        passes();
        commit("1.4", append(X, 3));
        shows(Kind.LOST_WRITE, 3);
    }

    @Test
    void rollingRestartIsNoCauseForAReset() {
        commit("1.0", read(X));
        history.add(new Seating(List.of("n1", "n2", "n3"), 0, Long.MAX_VALUE));
        history.add(new Downtime("n1", now + 6, now + 7));
        history.add(new Downtime("n2", now + 8, now + 9));
        commit("2.0", read(X));
        shows(Kind.RESET_WITHOUT_CAUSE, 2);
    }

    @Test
    void aDiskWriteAtTheEndOfItsEpochMayOutrankOnlyEarlierWritesToItsRow() {
        commit("1.1", append(D, 1));
        commit("1." + (Stamp.END_OF_EPOCH + 7), append(D, 2, 1));
        commit("1." + (Stamp.END_OF_EPOCH + 8), append(D, 3, 1, 2));
        commit("1.5", append(X, 4));
        passes();
        commit("1." + (Stamp.END_OF_EPOCH + 9), append(new Key(Space.DISK, 0, 1), 5));
        commit("1.6", append(new Key(Space.DISK, 0, 1), 6, 5));
        shows(Kind.VERSION_ORDER, 2);
    }

    @Test
    void oneLossIsNoCauseForTwoResets() {
        commit("1.0", read(X));
        loseMajority();
        commit("2.0", read(X));
        passes();
        commit("3.0", read(X));
        shows(Kind.RESET_WITHOUT_CAUSE, 2);
    }
}
