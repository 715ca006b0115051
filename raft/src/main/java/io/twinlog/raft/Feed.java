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
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A leader's pipeline to one follower. It sends ahead of the acknowledgements, and rewinds when one is refused. What a relay fails to bring is sent again directly. */
final class Feed {
    /** Long enough for the transport to replace a connection that has stopped, twice. */
    private static final int SILENCES_FOR_ANY_APPEND = 6;
    /** The slowest link that is waited for: 100 KB a second. */
    private static final long NANOS_PER_BYTE = 10_000;

    private static final long NEVER = Long.MAX_VALUE;

    private static final class InFlight {
        final Position previous;
        final Position last;
        final long bytes;
        final long sentAt;

        /** The followers that it goes through; none once the leader has sent it itself. */
        List<Feed> relays = List.of();

        /** Kept while they may have to be sent again. A tutor's are not. */
        List<Entry> entries = List.of();

        InFlight(Position previous, List<Entry> sent, long sentAt) {
            this.previous = previous;
            this.last = sent.getLast().position();
            this.bytes = Entry.sizeInBytes(sent);
            this.sentAt = sentAt;
        }
    }

    final Member member;
    final LateRelays lateRelays;

    /** The follower that is asked to send committed entries to this one, in the leader's place. */
    @Nullable
    Feed tutor;

    /** The last entry that this follower was asked to pass on. */
    long lastRelayedIndex;

    long recentlyAcknowledgedBytes;

    private final Member leader;
    private final long term;
    private final RaftLog log;
    private final LogStorage storage;
    private final Host host;
    private final Tuning tuning;
    private final ArrayDeque<InFlight> inFlight = new ArrayDeque<>();
    private long inFlightBytes;
    private long sentIndex;
    /** The last entry sent in this attempt. A heartbeat names it, so that a lost append is noticed. */
    private Position lastSent;

    private long sentCommit;
    private long acknowledged;
    private long heardAt;
    private int attempt;
    /** Heartbeats for which the oldest append in flight has been the same. */
    private int heartbeatsWaited;

    /** Until this is acknowledged, what the leader sends may overtake entries that go through other followers. */
    private long relayedThrough;

    private long probeAt = NEVER;
    private long advancedAt;
    private long untutoredUntil = Long.MIN_VALUE;
    private boolean copying;
    private boolean reading;
    private boolean closed;

    Feed(Member leader, Member member, DurableState state, Host host, Tuning tuning) {
        this.leader = leader;
        this.lateRelays = new LateRelays(tuning);
        this.member = member;
        this.term = state.term();
        this.log = state.log;
        this.storage = state.storage;
        this.host = host;
        this.tuning = tuning;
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

    Progress progress() {
        return new Progress(member, acknowledged, copying, heardAt);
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
        return !copying && !reading && inFlightBytes < tuning.inFlightBytes();
    }

    /** Whether it takes entries, but more slowly than they come. */
    boolean isBehind() {
        return !copying && sentIndex < log.lastIndex();
    }

    boolean wantsTutor(long now) {
        return isBehind() && acknowledged > 0 && now >= untutoredUntil && now - heardAt < 2 * tuning.heartbeatNanos();
    }

    /** For how long the oldest entry in flight has gone unacknowledged. */
    long waitNanos(long now) {
        return inFlight.isEmpty() ? 0 : now - inFlight.getFirst().sentAt;
    }

    void onAccepted(Accepted reply, long now) {
        acknowledged = Math.max(acknowledged, reply.durable());
        while (!inFlight.isEmpty() && inFlight.getFirst().last.index() <= acknowledged) {
            long bytes = inFlight.removeFirst().bytes;
            inFlightBytes -= bytes;
            recentlyAcknowledgedBytes += bytes;
            advancedAt = now;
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
            // Its disk has lost what it acknowledged, or this reply was overtaken. Counting less is safe either way.
            acknowledged = Math.min(acknowledged, reply.hint());
        }
        if (reply.previousIndex() <= oldest().index()) {
            onCopying();
            heartbeat();
        } else {
            restartAfter(Math.max(acknowledged, reply.hint()));
        }
    }

    void onMissing(Missing reply, long now) {
        InFlight missing = inFlight.stream()
                .filter(sent -> sent.last.index() > reply.matched())
                .findFirst()
                .orElse(null);
        if (missing == null) {
            return;
        }
        if (reply.matched() < acknowledged) {
            // The reply was overtaken, or the follower has restarted and no longer knows how far its log matches.
            host.send(member, new Append(term, attempt, missing.previous, List.of(), log.commitIndex()));
        } else if (missing.relays.isEmpty()) {
            // This travels behind it, so it is rejected only if that was lost.
            host.send(member, new Append(term, attempt, missing.last, List.of(), log.commitIndex()));
        } else if (!missing.entries.isEmpty()) {
            bypassRelay(missing, reply.matched(), now);
        } else if (now - Math.max(advancedAt, missing.sentAt) > tuning.heartbeatNanos() / 2) {
            lateRelays.add(missing.relays.getFirst().member, now);
            untutoredUntil = now + tuning.silenceNanos();
            restartAfter(reply.matched());
        }
    }

    private void bypassRelay(InFlight missing, long matched, long now) {
        Feed late = missing.relays.stream()
                .filter(relay -> relay.acknowledged < missing.last.index())
                .findFirst()
                .orElse(missing.relays.getLast());
        lateRelays.add(late.member, now);
        if (now - missing.sentAt > tuning.heartbeatNanos() && inFlightBytes > tuning.appendBytes()) {
            // It has been away, and is likely to lack everything since.
            restartAfter(matched);
            return;
        }
        for (InFlight sent : inFlight) {
            if (sent.last.index() > matched && !sent.entries.isEmpty() && sent.relays.contains(late)) {
                host.send(member, new Relayed(term, leader, sent.previous, sent.entries, log.commitIndex(), List.of()));
                sent.relays = List.of();
                sent.entries = List.of();
            }
        }
    }

    /**
     * A follower cannot tell that the last entries are missing, since nothing follows them. So it is told of them if it is
     * slow to acknowledge. Returns when that is next due.
     */
    long probe(long now) {
        if (acknowledged >= relayedThrough) {
            probeAt = NEVER;
        } else if (now >= probeAt) {
            send(lastSent, List.of());
        }
        return probeAt;
    }

    void onCopying() {
        copying = true;
        restartAfter(acknowledged);
    }

    void heartbeat() {
        if (copying) {
            host.send(member, new FetchCopy(term, oldest()));
        } else if (acknowledged == log.lastIndex()) {
            // With nothing to stay behind, the heartbeats of both groups can share one packet, and so can the answers.
            sentCommit = log.commitIndex();
            host.sendAhead(member, new Append(term, attempt, log.last(), List.of(), sentCommit));
        } else {
            send(lastSent, List.of());
            heartbeatsWaited += inFlight.isEmpty() ? 0 : 1;
            if (inFlightBytes > tuning.appendBytes() && mayStillArrive(inFlight.getFirst())) {
                host.sendAhead(member, Append.signOfLife(term, attempt));
            }
        }
    }

    /** A leader whose entries do not pass at all must fall silent, or it would lead for ever and commit nothing. */
    private boolean mayStillArrive(InFlight oldest) {
        return heartbeatsWaited * tuning.heartbeatNanos()
                <= SILENCES_FOR_ANY_APPEND * tuning.silenceNanos() + oldest.bytes * NANOS_PER_BYTE;
    }

    boolean lacksCommit() {
        return !copying && sentCommit < Math.min(log.commitIndex(), sentIndex);
    }

    void sendCommit() {
        sentCommit = log.commitIndex();
        host.send(member, new Commit(term, sentCommit));
    }

    void sendEntries() {
        while (sentIndex < log.lastIndex() && hasRoom()) {
            // Even a follower that seems too far behind is tried at the oldest entry: it may hold more than we know.
            if (sentIndex < log.baseIndex() && sentIndex < oldest().index()) {
                sentIndex = oldest().index();
                // Only the leader's own append is rejected, which is how we learn that it needs a copy.
                tutor = null;
                relayedThrough = 0;
            }
            if (sentIndex < log.baseIndex()) {
                readArchive();
            } else {
                catchUp(log.positionAt(sentIndex), log.entriesAfter(sentIndex, log.lastIndex(), appendBytes()));
            }
        }
    }

    private void readArchive() {
        reading = true;
        int readFor = attempt;
        storage.readArchive(sentIndex, appendBytes(), archived -> {
            reading = false;
            if (!closed && readFor == attempt && !archived.entries().isEmpty()) {
                catchUp(archived.previous(), archived.entries());
            }
        });
    }

    private int appendBytes() {
        return tutor == null ? tuning.appendBytes() : tuning.relayedBytes();
    }

    private void catchUp(Position previous, List<Entry> entries) {
        long last = previous.index() + entries.size();
        if (tutor == null
                || entries.isEmpty()
                || last > Math.min(tutor.acknowledged, log.commitIndex())
                || Entry.sizeInBytes(entries) > 2L * tuning.relayedBytes()) {
            send(previous, entries);
        } else {
            host.send(tutor.member, new Forward(term, member, previous.index(), last, log.commitIndex()));
            noteSent(previous, entries, List.of(tutor));
            inFlight.getLast().entries = List.of();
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

    void noteSent(Position previous, List<Entry> entries, List<Feed> relays) {
        lastSent = previous;
        sentCommit = log.commitIndex();
        probeAt = NEVER;
        if (entries.isEmpty()) {
            return;
        }
        InFlight sent = new InFlight(previous, entries, host.nowNanos());
        lastSent = sent.last;
        sentIndex = lastSent.index();
        inFlight.addLast(sent);
        inFlightBytes += sent.bytes;
        if (!relays.isEmpty()) {
            sent.relays = relays;
            sent.entries = entries;
            relayedThrough = sentIndex;
            probeAt = sent.sentAt + tuning.relayPatienceNanos();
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
