package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.Collections;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.agrona.collections.Long2ObjectHashMap;
import org.agrona.collections.MutableLong;
import org.jspecify.annotations.Nullable;

/**
 * What the memory log remembers so that a request runs at most once: the sessions, and the positions at which disk
 * commits were published. Unlike the tables, it takes only committed entries, even on the lock manager.
 */
public final class Outcomes {
    /**
     * Clients' records keep this much spare room in all, because busy clients fill the room that confirmations free at
     * once.
     */
    private static final long MOST_SPARE_BYTES = 8 << 20;

    private static final class Credential {
        final MutableLong bytes = new MutableLong();
        int clients;
    }

    private final Map<String, Credential> credentials = new HashMap<>();
    private final Long2ObjectHashMap<ClientRecord> sessions = new Long2ObjectHashMap<>();
    private final NavigableMap<Long, Long> publishedPositions = new TreeMap<>();

    // As far as its entries have told. A copy has neither, and no watch needs what came before one.
    private long settledThrough;
    private long lastChained;

    private long unconfirmedBytes;
    private long spareBytes;

    /**
     * The size as of the last whole entry. Workers read this field, so it is written far less often than the exact one.
     */
    private volatile long publishedBytes;

    public @Nullable ClientRecord session(long clientId) {
        return sessions.get(clientId);
    }

    public int sessionCount() {
        return sessions.size();
    }

    public List<Long> clientIds() {
        return List.copyOf(sessions.keySet());
    }

    /** Any thread may call this. */
    public long unconfirmedBytes() {
        return publishedBytes;
    }

    void endEntry() {
        publishedBytes = unconfirmedBytes;
    }

    /**
     * The position of each publish, by its disk index. It has at least every committed publish that the disk log has
     * not settled.
     */
    public NavigableMap<Long, Long> publishedPositions() {
        return Collections.unmodifiableNavigableMap(publishedPositions);
    }

    /** The disk log has recorded the version of every commit up to this disk index. */
    public long settledThrough() {
        return settledThrough;
    }

    /** Whether a reset could still move a published commit of a chain. */
    public boolean hasUnsettledChain() {
        return lastChained > settledThrough;
    }

    void apply(MemoryEntry record) {
        switch (record.kind()) {
            case REGISTER, MARK -> {}
            case OPEN_SESSION ->
                open(
                        record.clientId(),
                        new ClientRecord(record.position(), new String(record.payload(), StandardCharsets.UTF_8)));
            case SETTLED -> settledThrough = Math.max(settledThrough, record.settledThrough());
            case PUBLISH -> {
                settledThrough = Math.max(settledThrough, record.settledThrough());
                lastChained = record.isChained() ? record.diskIndex() : lastChained;
                publishedPositions.headMap(record.settledThrough(), true).clear();
                publishedPositions.put(record.diskIndex(), record.position());
            }
            case COMMIT, CONFIRM, CLOSE_SESSION -> applyToSession(record);
        }
    }

    private void applyToSession(MemoryEntry record) {
        ClientRecord session = sessions.get(record.clientId());
        if (session == null) {
            return;
        }
        count(session, -session.unconfirmedBytes());
        spareBytes -= session.spareBytes();
        if (record.kind() == MemoryEntry.Kind.CLOSE_SESSION) {
            sessions.remove(record.clientId());
            credentials.computeIfPresent(session.principal(), (_, holder) -> --holder.clients == 0 ? null : holder);
            return;
        }
        if (record.kind() == MemoryEntry.Kind.COMMIT) {
            record.addOutcomeTo(session);
        } else {
            byte[] payload = record.payload();
            long[] except = new long[payload.length / Long.BYTES];
            ByteBuffer.wrap(payload).asLongBuffer().get(except);
            session.confirm(record.sequence(), except);
            if (spareBytes + session.spareBytes() > MOST_SPARE_BYTES
                    && session.spareBytes() > session.unconfirmedBytes()) {
                session.dropSpareRoom();
            }
        }
        spareBytes += session.spareBytes();
        count(session, session.unconfirmedBytes());
    }

    private void open(long clientId, ClientRecord session) {
        if (sessions.putIfAbsent(clientId, session) == null) {
            Credential holder = credentials.computeIfAbsent(session.principal(), _ -> new Credential());
            holder.clients++;
            session.ofCredential = holder.bytes;
        }
    }

    private void count(ClientRecord session, long bytes) {
        unconfirmedBytes += bytes;
        session.ofCredential.value += bytes;
    }

    void write(ByteSink out) {
        out.writeVarLong(sessions.size());
        sessions.forEachLong((clientId, session) -> session.write(out.writeLong(clientId)));
        out.writeVarLong(publishedPositions.size());
        publishedPositions.forEach(
                (diskIndex, position) -> out.writeVarLong(diskIndex).writeVarLong(position));
    }

    void read(ByteSource in) {
        for (int left = in.readVarInt(); left > 0; left--) {
            long clientId = in.readLong();
            ClientRecord session = ClientRecord.read(in);
            open(clientId, session);
            spareBytes += session.spareBytes();
            count(session, session.unconfirmedBytes());
        }
        for (int left = in.readVarInt(); left > 0; left--) {
            publishedPositions.put(in.readVarLong(), in.readVarLong());
        }
    }
}
