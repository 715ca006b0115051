package io.twinlog.raft;

import io.twinlog.raft.Message.Accepted;
import io.twinlog.raft.Message.Append;
import io.twinlog.raft.Message.Commit;
import io.twinlog.raft.Message.FetchCopy;
import io.twinlog.raft.Message.Rejected;
import java.util.ArrayDeque;
import java.util.List;

/** A leader's pipeline to one follower. It sends ahead of the acknowledgements, and rewinds when one is refused. */
final class Feed {
    /** Long enough for the transport to replace a connection that has stopped, twice. */
    private static final int SILENCES_FOR_ANY_APPEND = 6;
    /** The slowest link that is waited for: 100 KB a second. */
    private static final long NANOS_PER_BYTE = 10_000;

    private record InFlight(long lastIndex, long bytes) {}

    final Member member;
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

    private boolean copying;
    private boolean reading;
    private boolean closed;

    Feed(Member member, DurableState state, Host host, Tuning tuning) {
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

    void onAccepted(Accepted reply) {
        acknowledged = Math.max(acknowledged, reply.durable());
        while (!inFlight.isEmpty() && inFlight.getFirst().lastIndex() <= acknowledged) {
            inFlightBytes -= inFlight.removeFirst().bytes();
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
                <= SILENCES_FOR_ANY_APPEND * tuning.silenceNanos() + oldest.bytes() * NANOS_PER_BYTE;
    }

    boolean lacksCommit() {
        return !copying && sentCommit < Math.min(log.commitIndex(), sentIndex);
    }

    void sendCommit() {
        sentCommit = log.commitIndex();
        host.send(member, new Commit(term, sentCommit));
    }

    void sendEntries() {
        while (!copying && !reading && sentIndex < log.lastIndex() && inFlightBytes < tuning.inFlightBytes()) {
            // Even a follower that seems too far behind is tried at the oldest entry: it may hold more than we know.
            if (sentIndex < log.baseIndex()) {
                sentIndex = Math.max(sentIndex, oldest().index());
            }
            if (sentIndex < log.baseIndex()) {
                readArchive();
            } else {
                send(log.positionAt(sentIndex), log.entriesAfter(sentIndex, log.lastIndex(), tuning.appendBytes()));
            }
        }
    }

    private void readArchive() {
        reading = true;
        int readFor = attempt;
        storage.readArchive(sentIndex, tuning.appendBytes(), archived -> {
            reading = false;
            if (!closed && readFor == attempt && !archived.entries().isEmpty()) {
                send(archived.previous(), archived.entries());
            }
        });
    }

    private void send(Position previous, List<Entry> entries) {
        lastSent = previous;
        if (!entries.isEmpty()) {
            long bytes = 0;
            for (Entry entry : entries) {
                bytes += entry.sizeInBytes();
            }
            lastSent = entries.getLast().position();
            sentIndex = lastSent.index();
            inFlight.addLast(new InFlight(sentIndex, bytes));
            inFlightBytes += bytes;
        }
        sentCommit = log.commitIndex();
        host.send(member, new Append(term, attempt, previous, entries, sentCommit));
    }

    private void restartAfter(long index) {
        attempt++;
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
