package io.twinlog.server.security;

import io.twinlog.protocol.Column;
import io.twinlog.protocol.ColumnType;
import io.twinlog.protocol.Storage;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.transactions.state.CredentialChanges;
import java.util.List;
import java.util.regex.Pattern;

/** A row of the table of credentials. Sessions and leases belong to the name, so they outlive a change of token. */
public record Credential(String name, String hash, Rights rights) {
    public static final String ROOT = "root";
    public static final TableDefinition TABLE = new TableDefinition(
            CredentialChanges.TABLE,
            Storage.DISK,
            List.of(
                    new Column("name", ColumnType.STRING),
                    new Column("hash", ColumnType.STRING),
                    new Column("rights", ColumnType.STRING)),
            List.of("name"),
            true);

    private static final Pattern NAME = Pattern.compile("[A-Za-z0-9][\\w.@-]{0,63}");

    public Credential {
        if (!NAME.matcher(name).matches()) {
            throw new IllegalArgumentException("a credential's name is up to 64 letters, digits, '_', '.', '@' or '-'");
        }
    }

    @Override
    public String toString() {
        return name + " " + rights;
    }
}
