package io.twinlog.transactions.state;

import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.ByteSource;
import io.twinlog.protocol.Version;
import java.util.Collections;
import java.util.Map;
import java.util.TreeMap;

/**
 * When a standby's primary last changed each table, by the primary's versions. After a switch it tells which watchers have missed nothing.
 *
 * @param others no table that is not listed was changed after this
 * @param recent by the IDs of the tables and indexes that were changed last
 */
public record LastWrites(Version others, Map<Integer, Version> recent) {
    private static final int MOST_LISTED = 64;

    public static LastWrites by(Version version) {
        return new LastWrites(version, Map.of());
    }

    public boolean isUnchangedAfter(int tableId, Version version) {
        return recent.getOrDefault(tableId, others).compareTo(version) <= 0;
    }

    LastWrites with(LoggedCommit commit) {
        Map<Integer, Version> next = new TreeMap<>(recent);
        commit.parts().forEach(part -> next.put(part.tableId(), commit.version()));
        if (commit.schemaChange() instanceof SchemaChange.Edit change) {
            change.edit().tables().forEach(table -> next.put(table.id(), commit.version()));
        }
        Version unlisted = others;
        while (next.size() > MOST_LISTED) {
            unlisted = Collections.min(next.values());
            next.values().removeIf(unlisted::equals);
        }
        return new LastWrites(unlisted, next);
    }

    ByteSink write(ByteSink out) {
        others.write(out);
        return out.writeList(recent.entrySet(), (table, to) -> table.getValue().write(to.writeVarLong(table.getKey())));
    }

    static LastWrites read(ByteSource in) {
        Version others = Version.read(in);
        Map<Integer, Version> recent = new TreeMap<>();
        for (int left = in.readVarInt(); left > 0; left--) {
            recent.put(in.readVarInt(), Version.read(in));
        }
        return new LastWrites(others, recent);
    }
}
