package io.twinlog.transactions.state;

import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.protocol.Keys;
import io.twinlog.protocol.Schema;
import io.twinlog.protocol.Table;
import io.twinlog.protocol.Value;
import io.twinlog.protocol.Values;
import java.util.List;

/** The row that bars all credentials until an operator confirms them. A history that has gone back may lack a revocation. */
public final class CredentialHold {
    /** Begins the row's name. */
    public static final char MARK = '/';

    /** With a dash, it begins the occasion of a hold that the link ends, since a standby can take no confirmation. */
    public static final String OF_STANDBY = "standby";

    private CredentialHold() {}

    public static byte[] key(String occasion) {
        return Keys.encode(List.of(Value.of(MARK + occasion)));
    }

    /**
     * Returns false if there is no table of credentials.
     *
     * @param occasion differs from that of any earlier hold, whose delete may be unsettled
     */
    public static boolean put(Schema schema, String occasion, WriteBatch batch) {
        Table table = schema.find(CredentialChanges.TABLE).orElse(null);
        if (table == null) {
            return false;
        }
        batch.put(DiskKeys.row(table.id(), key(occasion)), value());
        return true;
    }

    /** The same row as {@link Writes}, for the change log. */
    static byte[] asWrites(Schema schema, String occasion) {
        ByteSink writes = new ByteSink();
        schema.find(CredentialChanges.TABLE)
                .ifPresent(table -> Writes.append(writes, TableRef.of(table), key(occasion), value(), null));
        return writes.toByteArray();
    }

    /** A standby's hold as a link sends it, with the deletes of those that it replaces. */
    public static byte[] ofStandby(long epoch, List<byte[]> replacedKeys) {
        ByteSink rows = new ByteSink();
        replacedKeys.forEach(key -> rows.writeBytes(key).writeOptionalBytes(null));
        return rows.writeBytes(key(OF_STANDBY + "-" + epoch))
                .writeOptionalBytes(value())
                .toByteArray();
    }

    private static byte[] value() {
        return new ByteSink().writeVarLong(0).toByteArrayWith(Values.encode(List.of(Value.of(""), Value.of(""))));
    }
}
