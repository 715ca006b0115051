package io.twinlog.raft;

import io.twinlog.raft.Message.Accepted;
import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Message.Commit;
import io.twinlog.raft.Message.FetchCopy;
import io.twinlog.raft.Message.Forward;
import io.twinlog.raft.Message.Missing;
import io.twinlog.raft.Message.Rejected;
import io.twinlog.raft.Message.Relayed;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A leader's pipeline to one follower. It sends ahead of the acknowledgements, and rewinds when one is refused. What a
 * relay fails to bring is sent again directly.
 */
final class FollowerPipeline {
    /** Finds a <em>tutor</em>: a follower that sends committed entries to this one, in the leader's place. */
    interface Tutors {
        Tutors NONE = (_, _) -> null;

        @Nullable
        FollowerPipeline choose(long lastIndex, long bytes);
    }

    /** A relay that this follower has waited for in vain is avoided for a while. */
    private record Ban(long until, long nanos) {}

    /** Long enough for the transport to replace a connection that has stopped, twice. */
    private static final int SILENCES_FOR_ANY_APPEND = 6;

    private static final int TAILS_FOR_ANY_APPEND = 8;

    /** The slowest link that is waited for: 100 KB a second. */
    private static final long NANOS_PER_BYTE = 10_000;

    /** With this much in flight, a slow link may be the only reason why nothing is acknowledged. */
    private static final int MUCH_BYTES = 64 << 10;

    /** What may be in flight at first after a connection has failed under its load. */
    private static final int RESENT_BYTES = 4 << 10;

    private static final long NEVER = Long.MAX_VALUE;

    private static final class InFlight {
        final Position previous;
        final Position last;
        final long bytes;
        final long sentAt;

        /** The followers that it goes through; none once the leader has sent it itself. */
        List<FollowerPipeline> relays = List.of();

        InFlight(Position previous, List<Entry> sent, long sentAt) {
            this.previous = previous;
            this.last = sent.getLast().position();
            this.bytes = Entry.sizeInBytes(sent);
            this.sentAt = sentAt;
        }
    }

    final Member member;

    /** Its share so far of the work of passing entries on; see {@link Routes}. */
    long charge;

    /** Its readers wait until it has the entries up to here. */
    long awaitedIndex;

    private final Member leader;
    private final long term;
    private final DurableState state;
    private final RaftLog log;
    private final LogStorage storage;
    private final RaftHost host;
    private final Tuning tuning;
    private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
    private final Map<Member, Ban> bans = new HashMap<>();
    private long inFlightBytes;
    /** How much may be in flight. It grows by all that is acknowledged. */
    private long windowBytes;

    private long sentIndex;
    /** The last entry sent in this attempt. A heartbeat names it, so that a lost append is noticed. */
    private Position lastSent;

    private long sentCommit;
    private long acknowledged;
    private long copied;
    private long heardAt;
    private int attempt;
    /** Heartbeats for which the oldest append in flight has been the same. */
    private int heartbeatsWaited;

    /** Until this is acknowledged, what the leader sends may overtake entries that go through other followers. */
    private long relayedThrough;

    /** When it last acknowledged something that a relay had brought. */
    private long relayedAt = Long.MIN_VALUE;

    private long relayFailedAt = Long.MIN_VALUE;
    private long askedAt = Long.MIN_VALUE;
    private long lastSentAt = Long.MIN_VALUE;
    private @Nullable Missing complaint;
    private boolean copying;
    private boolean reading;
    private boolean closed;

    FollowerPipeline(Member leader, Member member, DurableState state, RaftHost host, Tuning tuning) {
        this.leader = leader;
        this.member = member;
        this.term = state.term();
        this.state = state;
        this.log = state.log;
        this.storage = state.storage;
        this.host = host;
        this.tuning = tuning;
        this.windowBytes = tuning.inFlightBytes();
        this.sentIndex = log.lastIndex();
        this.lastSent = log.last();
        this.heardAt = host.nowNanos();
    }

    long acknowledged() {
        return acknowledged;
    }

    long heardAt() {
        return heardAt;
    }

    long lastSentAt() {
        return lastSentAt;
    }

    long relayFailedAt() {
        return relayFailedAt;
    }

    Progress progress() {
        return new Progress(member, acknowledged, copying, copying ? copied : 0, heardAt);
    }

    void heard(long now) {
        heardAt = now;
    }

    void close() {
        closed = true;
    }

    /** Whether it is known to match the leader's log, has been sent exactly this much, and has room for more. */
    boolean takesNextAfter(long index) {
        return sentIndex == index && acknowledged > 0 && hasRoom();
    }

    private boolean hasRoom() {
        return !copying && !reading && inFlightBytes < windowBytes;
    }

    /** Whether it takes entries, and has not been sent them all. */
    boolean isBehind() {
        return !copying && sentIndex < log.lastIndex();
    }

    boolean keepsReadersWaiting() {
        return sentIndex < awaitedIndex;
    }

    boolean keepsUp(long patience, long now) {
        return takesNextAfter(log.lastIndex()) && waitNanos(now) <= patience;
    }

    boolean avoids(FollowerPipeline relay, long now) {
        Ban ban = bans.isEmpty() ? null : bans.get(relay.member);
        return ban != null && now < ban.until;
    }

    /** For how long the oldest entry in flight has gone unacknowledged. */
    long waitNanos(long now) {
        return inFlight.isEmpty() ? 0 : now - inFlight.getFirst().sentAt;
    }

    /** Whether the oldest entry in flight goes through another follower. */
    boolean awaitsRelay() {
        return !inFlight.isEmpty() && !inFlight.getFirst().relays.isEmpty();
    }

    void onAccepted(Accepted reply, long now) {
        acknowledged = Math.max(acknowledged, reply.durable());
        while (!inFlight.isEmpty() && inFlight.getFirst().last.index() <= acknowledged) {
            InFlight arrived = inFlight.removeFirst();
            inFlightBytes -= arrived.bytes;
            windowBytes = Math.min(windowBytes + arrived.bytes, tuning.inFlightBytes());
            relayedAt = arrived.relays.isEmpty() ? relayedAt : now;
            heartbeatsWaited = 0;
        }
        if (copying ? reply.matched() >= oldest().index() : reply.matched() > sentIndex) {
            copying = false;
            restartAfter(reply.matched());
        }
    }

    void onRejected(Rejected reply) {
        if (reply.attempt() != attempt || copying) {
            return;
        }
        if (reply.previousIndex() <= acknowledged) {
            // Either its disk has lost what it acknowledged, or this reply is out of date. Counting less is safe in
            // both cases.
            acknowledged = Math.min(acknowledged, reply.hint());
        }
        if (waitNanos(host.nowNanos()) > tuning.silenceNanos()) {
            // An overfull link could fail each time before one large append is whole.
            windowBytes = Math.min(RESENT_BYTES, tuning.inFlightBytes());
        }
        if (reply.previousIndex() <= oldest().index()) {
            onCopying(0);
            heartbeat();
        } else {
            restartAfter(Math.max(acknowledged, reply.hint()));
        }
    }

    void onMissing(Missing reply) {
        complaint = reply;
    }

    /**
     * Asks the follower what it misses once a relay is overdue, and acts on its answer. Only the follower can tell a gap
     * from its own slowness. Returns when that is next due.
     *
     * @param stalledSince since when the group has waited for a commit
     */
    long repair(long patience, long stalledSince, long now) {
        Missing reply = complaint;
        complaint = null;
        InFlight missing = firstAfter(reply == null ? acknowledged : reply.matched());
        if (missing == null || (reply == null && acknowledged >= relayedThrough)) {
            return NEVER;
        }
        // If the others have committed these entries, wait longer. The follower's own link is probably slow, and a
        // resend would load it more.
        long since = Math.max(missing.sentAt, relayedAt);
        boolean needed = missing.last.index() > log.commitIndex();
        long dueAt = patience + (needed ? since : Math.clamp(stalledSince, since, since + tuning.heartbeatNanos()));
        if (now < dueAt) {
            return dueAt;
        }
        if (reply != null) {
            resend(missing, reply.matched(), now - since, now - dueAt > tuning.silenceNanos(), now);
            askedAt = now;
        } else if (heardAt < askedAt) {
            // It has not answered the last question, and each heartbeat repeats that question anyway.
            return NEVER;
        } else if (now >= askedAt + tuning.relayPatienceNanos()) {
            askedAt = now;
            send(lastSent, List.of());
        }
        return askedAt + tuning.relayPatienceNanos();
    }

    private @Nullable InFlight firstAfter(long index) {
        for (InFlight sent : inFlight) {
            if (sent.last.index() > index) {
                return sent;
            }
        }
        return null;
    }

    /** @param wasAway whether it took long to answer */
    private void resend(InFlight missing, long matched, long waitedNanos, boolean wasAway, long now) {
        if (matched < acknowledged) {
            // The reply was overtaken, or the follower has restarted and no longer knows how far its log matches.
            host.send(member, new Append(term, attempt, missing.previous, List.of(), log.commitIndex()));
        } else if (missing.relays.isEmpty()) {
            // This empty append follows the missing entries on the same connection, so it is rejected only if they were
            // lost.
            host.send(member, new Append(term, attempt, missing.last, List.of(), log.commitIndex()));
        } else if (wasAway && inFlightBytes > tuning.appendBytes()) {
            // It has been away, so it probably lacks everything that was sent since its last acknowledgement.
            restartAfter(matched);
        } else {
            FollowerPipeline late = missing.relays.stream()
                    .filter(relay -> relay.acknowledged < missing.last.index())
                    .findFirst()
                    .orElse(missing.relays.getLast());
            ban(late, waitedNanos, now);
            relayFailedAt = now;
            for (InFlight sent : inFlight) {
                if (sent.last.index() > matched && sent.relays.contains(late)) {
                    state.read(
                            sent.previous.index(),
                            sent.last.index(),
                            Math.toIntExact(sent.bytes),
                            (previous, entries) -> host.send(
                                    member, new Relayed(term, leader, previous, entries, sentCommit, List.of())));
                    sent.relays = List.of();
                }
            }
        }
    }

    /** For a few times the wait that it caused, and twice as long each time that it fails again soon after. */
    private void ban(FollowerPipeline relay, long waitedNanos, long now) {
        bans.values().removeIf(ban -> now > ban.until + tuning.silenceNanos());
        if (!avoids(relay, now)) {
            Ban last = bans.get(relay.member);
            // Slow relays that came back sooner would hold the log to their pace, at which they look as fit as any.
            long first = Math.max(4 * waitedNanos, tuning.silenceNanos() / 2);
            long nanos = Math.min(last == null ? first : 2 * last.nanos, 16 * tuning.silenceNanos());
            bans.put(relay.member, new Ban(now + nanos, nanos));
        }
    }

    /** @param reached zero if that is not known */
    void onCopying(long reached) {
        copied = reached;
        copying = true;
        restartAfter(acknowledged);
    }

    void heartbeat() {
        if (copying) {
            host.send(member, new FetchCopy(term, oldest()));
        } else if (acknowledged == log.lastIndex()) {
            // No entry is in flight, so the heartbeat can take the control lane. There the heartbeats of both groups
            // share a packet.
            sentCommit = log.commitIndex();
            host.sendAhead(member, new Append(term, attempt, log.last(), List.of(), sentCommit));
        } else {
            // An empty append shows whether the others were lost, which is too early to ask if they have only just
            // left.
            if (inFlight.isEmpty() || waitNanos(host.nowNanos()) >= tuning.relayPatienceNanos()) {
                send(lastSent, List.of());
            }
            heartbeatsWaited += inFlight.isEmpty() ? 0 : 1;
            if (!inFlight.isEmpty() && mayStillArrive(inFlight.getFirst())) {
                host.sendAhead(member, Append.signOfLife(term, attempt));
                // The commit index goes ahead of the entries, so that a follower on a slow link knows how far behind it
                // is.
                host.sendAhead(member, new Commit(term, log.commitIndex()));
            }
        }
    }

    /**
     * A leader whose entries do not pass at all must fall silent, or it would lead for ever and commit nothing. On a link that is
     * slow or stalls, even a little may take a few resends.
     */
    private boolean mayStillArrive(InFlight oldest) {
        long longest = SILENCES_FOR_ANY_APPEND * tuning.silenceNanos() + host.latenessNanos();
        long grace = inFlightBytes > Math.min(tuning.appendBytes(), MUCH_BYTES)
                ? longest
                : Math.min(longest, TAILS_FOR_ANY_APPEND * host.tailNanos(member));
        return heartbeatsWaited * tuning.sentHeartbeatNanos(host) <= grace + oldest.bytes * NANOS_PER_BYTE;
    }

    /** A follower that is about to be sent more entries learns of the commit from those. */
    boolean lacksCommit() {
        return !copying && !(isBehind() && hasRoom()) && sentCommit < Math.min(log.commitIndex(), sentIndex);
    }

    void sendCommit() {
        sentCommit = log.commitIndex();
        host.send(member, new Commit(term, sentCommit));
    }

    void sendEntries(int mostAppendBytes, Tutors offered) {
        int appendBytes = (int) Math.min(mostAppendBytes, windowBytes);
        Tutors tutors = acknowledged > 0 ? offered : Tutors.NONE;
        while (sentIndex < log.lastIndex() && hasRoom()) {
            // Even a follower that seems too far behind is tried at the oldest entry: it may hold more than we know.
            if (sentIndex < log.baseIndex() && sentIndex < oldest().index()) {
                sentIndex = oldest().index();
                // Send directly, because a follower rejects only the leader's own appends. That rejection shows that it
                // needs a copy.
                tutors = Tutors.NONE;
                relayedThrough = 0;
            }
            if (sentIndex < log.baseIndex()) {
                readArchive(appendBytes, tutors);
            } else {
                catchUp(log.positionAt(sentIndex), log.entriesAfter(sentIndex, log.lastIndex(), appendBytes), tutors);
            }
        }
    }

    private void readArchive(int appendBytes, Tutors tutors) {
        reading = true;
        int readFor = attempt;
        storage.readArchive(sentIndex, appendBytes, archived -> {
            reading = false;
            if (!closed && readFor == attempt && !archived.entries().isEmpty()) {
                catchUp(archived.previous(), archived.entries(), tutors);
            }
        });
    }

    private void catchUp(Position previous, List<Entry> entries, Tutors tutors) {
        long last = previous.index() + entries.size();
        long bytes = Entry.sizeInBytes(entries);
        FollowerPipeline tutor =
                last <= log.commitIndex() && bytes <= 2L * tuning.relayedBytes() ? tutors.choose(last, bytes) : null;
        if (tutor == null) {
            send(previous, entries);
        } else {
            host.send(tutor.member, new Forward(term, member, previous.index(), last, log.commitIndex()));
            noteSent(previous, entries, List.of(tutor));
        }
    }

    /** Sends entries, or a heartbeat, directly. */
    void send(Position previous, List<Entry> entries) {
        noteSent(previous, entries, List.of());
        host.send(
                member,
                acknowledged < relayedThrough
                        ? new Relayed(term, leader, previous, entries, sentCommit, List.of())
                        : new Append(term, attempt, previous, entries, sentCommit));
    }

    void noteSent(Position previous, List<Entry> entries, List<FollowerPipeline> relays) {
        lastSent = previous;
        sentCommit = log.commitIndex();
        if (entries.isEmpty()) {
            return;
        }
        InFlight sent = new InFlight(previous, entries, host.nowNanos());
        lastSent = sent.last;
        lastSentAt = sent.sentAt;
        sentIndex = lastSent.index();
        inFlight.addLast(sent);
        inFlightBytes += sent.bytes;
        if (!relays.isEmpty()) {
            sent.relays = relays;
            relayedThrough = sentIndex;
        }
    }

    private void restartAfter(long index) {
        attempt++;
        relayedThrough = 0;
        inFlight.clear();
        inFlightBytes = 0;
        heartbeatsWaited = 0;
        sentIndex = Math.min(index, log.lastIndex());
        lastSent = sentIndex >= log.baseIndex() ? log.positionAt(sentIndex) : Position.START;
    }

    /** The oldest entry that others can be sent after. */
    private Position oldest() {
        Position archiveStart = storage.archiveStart();
        return archiveStart.index() < log.baseIndex() ? archiveStart : log.base();
    }
}
