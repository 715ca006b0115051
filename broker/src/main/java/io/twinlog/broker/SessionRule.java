package io.twinlog.broker;

import io.twinlog.registry.Claimant;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Decides what becomes of a stored session, from its row, its stamp and the request alone.
 *
 * <p>A client ID has one live session: the one in the store where its device last connected, unless a clean start has ended it. It goes
 * to its owner, and to nobody if that is unknown. See journal/one-live-session.md.
 *
 * @param row as the table has it
 * @param store the judging broker, and then those that keep their sessions in the same store
 */
record SessionRule(Holders row, List<String> store, History present) {
    /** What a broker has stored for the ID. */
    sealed interface Stored {
        /** @param stamp null for no session, and any text that is no stamp for a session that has none */
        static Stored of(@Nullable String stamp, boolean isBare) {
            return stamp == null
                    ? Stampless.NOTHING
                    : SessionStamp.parse(stamp)
                            .<Stored>map(parsed -> new Stamped(parsed, isBare))
                            .orElse(Stampless.UNSTAMPED);
        }
    }

    /** @param isBare whether the session has no subscription. It may then be only the stamp of a client that was refused */
    record Stamped(SessionStamp stamp, boolean isBare) implements Stored {}

    enum Stampless implements Stored {
        NOTHING,
        UNSTAMPED,
        /** The broker keeps no stamps, and has not said what it has. */
        UNSEEN
    }

    /**
     * @param isHeir whether the operator has given it this ID's session, should its owner be unknown
     * @param unlisted the other brokers that may have a session which the row lacks
     * @param awaited those that have never listed their sessions in this cluster, which may include this one
     */
    record Asking(
            Claimant claimant,
            boolean isHeir,
            boolean cleanStart,
            boolean keepsSession,
            Moment at,
            List<String> unlisted,
            List<String> awaited) {
        String user() {
            return claimant.user();
        }
    }

    enum Refusal {
        OF_ANOTHER_USER,
        OWNER_UNKNOWN,
        NOT_LISTED_YET
    }

    /**
     * @param newStamp null if the session is to keep the one that it has, or ends with the connection
     * @param next the row once the broker has acted on the fate
     */
    record Decision(
            @Nullable Refusal refusal, Fate fate, @Nullable SessionStamp newStamp, Holders next) {}

    Decision decide(Stored session, Asking asking) {
        Fate fate = fateOf(session);
        Refusal refusal = refusalOf(session, fate, asking);
        if (refusal != null) {
            return new Decision(refusal, Fate.CURRENT, null, row);
        }
        boolean goesOn = fate == Fate.CURRENT
                && !asking.cleanStart
                && session instanceof Stamped stamped
                && stamped.stamp.isOf(asking.user());
        return new Decision(
                null,
                fate == Fate.OUTDATED && asking.cleanStart ? Fate.ENDED : fate,
                goesOn || !asking.keepsSession ? null : SessionStamp.of(asking.at, asking.user()),
                next(asking, session != Stampless.UNSEEN));
    }

    /** For a connection that has the ID. */
    Fate fateOf(Stored session) {
        SessionStamp stamp = session instanceof Stamped stamped ? stamped.stamp : null;
        if (session == Stampless.UNSEEN && store.stream().noneMatch(row::has)) {
            return Fate.CURRENT;
        } else if (row.ends(stamp, store, present.cluster())) {
            // Brokers go on queueing for a session whose subscriptions and stamp their store has lost.
            return Fate.ENDED;
        }
        return session == Stampless.NOTHING
                        || row.isHome(store)
                        || (stamp != null && row.predates(stamp.began(), present))
                ? Fate.CURRENT
                : Fate.OUTDATED;
    }

    /**
     * Whether a broker that keeps no stamps must set aside the messages of a session that it may not resume. A clean start from before a
     * restore may have ended an earlier session than the one that is there now.
     */
    boolean mayHaveUndeliveredMessages() {
        Fate fate = fateOf(Stampless.UNSEEN);
        Moment endedAt = row.endedAt();
        return fate == Fate.OUTDATED || (fate == Fate.ENDED && endedAt != null && !present.has(endedAt));
    }

    /** For somebody who has no hold on the ID. A session that is newer than the row may have a connection that has yet to record it. */
    Fate fateAtRest(Stored session) {
        Fate fate = fateOf(session);
        boolean isSurelyOlder = row.last() != null
                && row.begunAt() != null
                && session instanceof Stamped stamped
                && stamped.stamp.began().isBefore(row.begunAt(), present.cluster());
        return fate == Fate.OUTDATED && !isSurelyOlder ? Fate.CURRENT : fate;
    }

    /** The stamp for a session that has none. It has an owner only if the row can mean no other session. */
    SessionStamp stampAtJoin(Moment now) {
        if (fateOf(Stampless.UNSTAMPED) == Fate.ENDED) {
            String ender = row.cleanStarts().isEmpty()
                    ? SessionStamp.NOBODY
                    : row.cleanStarts().last().owner();
            return new SessionStamp(Moment.BEFORE_ALL, ender);
        }
        String user = userOfUnstamped();
        return user == null ? new SessionStamp(now, SessionStamp.NOBODY) : SessionStamp.of(now, user);
    }

    private @Nullable String userOfUnstamped() {
        return row.othersThan(store).isEmpty() && store.stream().noneMatch(row::isStampedOn) ? row.user() : null;
    }

    private @Nullable Refusal refusalOf(Stored session, Fate fate, Asking asking) {
        if (asking.claimant.isEntitled()) {
            return null;
        } else if (fate != Fate.ENDED && session instanceof Stamped stamped) {
            if (stamped.stamp.isOf(asking.user())) {
                return null;
            } else if (stamped.stamp.isOwnerless()) {
                return asking.isHeir ? null : Refusal.OWNER_UNKNOWN;
            } else if (!wasNeverRecorded(stamped, asking) && !row.hasGoneTo(asking.user(), stamped.stamp, present)) {
                return Refusal.OF_ANOTHER_USER;
            }
        } else if (fate != Fate.ENDED && session == Stampless.UNSTAMPED) {
            return asking.isHeir || asking.user().equals(userOfUnstamped()) ? null : Refusal.OWNER_UNKNOWN;
        }
        return asking.isHeir || row.names(asking.user()) ? null : refusalForUnseen(session, asking);
    }

    /** The row names no owner, so any session that this broker cannot look at may be somebody else's. */
    private @Nullable Refusal refusalForUnseen(Stored session, Asking asking) {
        List<String> seen = session == Stampless.UNSEEN ? List.of() : store;
        if (row.cleanStarts().isEmpty() && !row.othersThan(seen).isEmpty()) {
            return Refusal.OWNER_UNKNOWN;
        }
        return seen.containsAll(asking.awaited) ? null : Refusal.NOT_LISTED_YET;
    }

    /** Whether a stamp is that of a client which was then refused: the record has no owner, or has this user. */
    private boolean wasNeverRecorded(Stamped session, Asking asking) {
        Moment stampedAt = session.stamp.began();
        Moment begunAt = row.begunAt();
        if (!present.has(stampedAt)) {
            return false;
        } else if (row.user() == null) {
            return session.isBare;
        }
        return asking.user().equals(row.user())
                && (session.isBare
                        || (begunAt != null && present.has(begunAt) && begunAt.isBefore(stampedAt, present.cluster())));
    }

    /** The row after the request's clean start, if it is one, and before the broker has discarded anything. */
    Holders marked(Asking asking) {
        Holders all = row.withAll(asking.unlisted);
        return asking.cleanStart
                ? all.afterCleanStart(store, asking.at, asking.keepsSession, asking.claimant, asking.isHeir)
                : all;
    }

    private Holders next(Asking asking, boolean keepsStamps) {
        if (row.isEmpty() && !asking.keepsSession && !asking.cleanStart) {
            return row;
        }
        Holders next = marked(asking).afterDiscarding(store);
        if (asking.keepsSession) {
            next = next.afterKeeping(store.get(0), asking.claimant, asking.at, keepsStamps);
        }
        // Such a request has nothing to do with sessions.
        return !keepsStamps && !asking.keepsSession && !asking.cleanStart
                ? next
                : next.afterConnecting(store, row.isHome(store), asking.at, present);
    }
}
