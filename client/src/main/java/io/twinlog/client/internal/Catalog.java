package io.twinlog.client.internal;

import io.twinlog.protocol.HistoryId;
import io.twinlog.protocol.Schema;
import java.util.ArrayDeque;
import java.util.Queue;

/** What nodes have told of the cluster's tables. It keeps to one history, and never names rows by the tables of another. */
public final class Catalog {
    private static final int MOST_RECENT = 4;

    private final Queue<Schema> recent = new ArrayDeque<>(MOST_RECENT);
    private final long mostDroppedColumns;
    private volatile KnownTables current;
    private volatile int protocolVersion;
    private volatile long clusterId;
    private volatile long siteId;
    private volatile long forcedEpoch;

    /** @param mostDroppedColumns past this, the tables that were dropped first are forgotten */
    public Catalog(long mostDroppedColumns) {
        this.mostDroppedColumns = mostDroppedColumns;
        this.current = new KnownTables(Schema.EMPTY, mostDroppedColumns);
    }

    /** Gives an equal schema that other connections have too, if there is one. With many tables each copy is large. */
    synchronized Schema share(Schema schema) {
        for (Schema known : recent) {
            if (known.revision() == schema.revision() && known.equals(schema)) {
                return known;
            }
        }
        if (recent.size() == MOST_RECENT) {
            recent.remove();
        }
        recent.add(schema);
        return schema;
    }

    /** Takes a schema from any node, which may be behind. */
    public synchronized void learn(Schema schema) {
        HistoryId known = newest().history();
        if (!schema.history().differsFrom(known)) {
            current.learn(schema);
        } else if (schema.history().epoch() > known.epoch()) {
            current = new KnownTables(schema, mostDroppedColumns);
        }
    }

    /** For a client that turns to another cluster before it has had any answer. */
    synchronized void clear() {
        current = new KnownTables(Schema.EMPTY, mostDroppedColumns);
        protocolVersion = 0;
    }

    /**
     * Takes the schema of an answer that was not stale. Its history has replaced the one that was known when the call was
     * sent, whatever their epochs say.
     */
    void confirm(Schema served, HistoryId askedIn) {
        if (served.history().differsFrom(askedIn)) {
            synchronized (this) {
                if (newest().history().equals(askedIn)) {
                    current = new KnownTables(served, mostDroppedColumns);
                }
            }
        }
    }

    synchronized void learnCluster(long id, long site, int version) {
        clusterId = id;
        siteId = site;
        protocolVersion = Math.max(protocolVersion, version);
    }

    /** The highest that any node of the cluster has named, or zero before the first has. */
    public int protocolVersion() {
        return protocolVersion;
    }

    public long clusterId() {
        return clusterId;
    }

    void learnForcedEpoch(long epoch) {
        forcedEpoch = epoch;
    }

    public long forcedEpoch() {
        return forcedEpoch;
    }

    public long siteId() {
        return siteId;
    }

    public Schema newest() {
        return current.newest().schema();
    }

    /** Names the columns of rows that were made under this schema. */
    public ColumnNames namesOf(Schema schema) {
        return namesOf(schema, schema);
    }

    /** Gives the rows of one schema the names of a later one of the same history. */
    ColumnNames namesOf(Schema later, Schema served) {
        KnownTables known = current;
        boolean isOther = served.history().differsFrom(known.newest().schema().history());
        return new ColumnNames(isOther ? new KnownTables(later, 0) : known, later, served);
    }
}
