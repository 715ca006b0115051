package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.KeyedRequests;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Version;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * Recognises in the {@link ChangeLog} a commit that has no version yet.
 *
 * @param stampedTableId the table whose row gets {@linkplain RequestVersions that version}, so that only its size counts
 */
public record UnsettledCommit(int stampedTableId, int checksum) {
    /** A commit of the outbox without its rows. */
    record Outline(long wallMillis, @Nullable SchemaChange schemaChange, List<LoggedCommit.Part> parts) {
        static Outline of(DiskCommand.Commit commit) {
            List<LoggedCommit.Part> parts = new ArrayList<>();
            TableWrites.of(AuditTrail.withRow(commit, Version.ZERO).writes())
                    .forEach((tableId, writes) -> parts.add(writes.asPart(tableId)));
            return new Outline(commit.time().wallMillis(), commit.schemaChange(), parts);
        }

        boolean writes(int tableId) {
            return parts.stream().anyMatch(part -> part.tableId() == tableId);
        }

        Schema applyTo(Schema before) {
            return schemaChange == null ? before : schemaChange.applyTo(before);
        }
    }

    static List<UnsettledCommit> allOf(List<Outline> outbox, ChangePosition head, Schema settled) {
        List<UnsettledCommit> all = new ArrayList<>();
        long timeMillis = head.timeMillis();
        Schema schema = settled;
        for (Outline commit : outbox) {
            timeMillis = commit.wallMillis != 0 ? commit.wallMillis : timeMillis;
            int stamped =
                    schema.find(KeyedRequests.ON_DISK.name()).map(Table::id).orElse(0);
            // Release 0.7's backups know of one such table, and the audit trail's row has the version as its key.
            stamped = commit.writes(TableRef.AUDIT_TRAIL.id()) && !commit.writes(stamped)
                    ? TableRef.AUDIT_TRAIL.id()
                    : stamped;
            all.add(new UnsettledCommit(stamped, checksumOf(timeMillis, commit.schemaChange, commit.parts, stamped)));
            schema = commit.applyTo(schema);
        }
        return all;
    }

    public boolean became(LoggedCommit commit) {
        return checksum
                == checksumOf(commit.position().timeMillis(), commit.schemaChange(), commit.parts(), stampedTableId);
    }

    private static int checksumOf(
            long timeMillis, @Nullable SchemaChange change, List<LoggedCommit.Part> parts, int stampedTableId) {
        ByteSink out = new ByteSink().writeLong(timeMillis);
        SchemaChange.write(change, out);
        for (LoggedCommit.Part part : parts) {
            out.writeInt(part.tableId())
                    .writeInt(part.bytes())
                    .writeInt(
                            part.tableId() == stampedTableId || part.tableId() == TableRef.AUDIT_TRAIL.id()
                                    ? 0
                                    : part.checksum());
        }
        return LoggedCommit.checksum(out.array(), 0, out.size());
    }

    public void write(ByteSink out) {
        out.writeVarLong(stampedTableId).writeInt(checksum);
    }

    public static UnsettledCommit read(ByteSource in) {
        return new UnsettledCommit(in.readVarInt(), in.readInt());
    }
}
