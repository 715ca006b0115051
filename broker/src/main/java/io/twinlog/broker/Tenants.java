package io.twinlog.broker;

import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.protocol.TableDefinition;

/** The disk table of what each tenant's own credentials may give its users. No broker reads it. */
public final class Tenants {
    private Tenants() {}

    public static TableDefinition definition(String tables) {
        return diskTable(tables + "_tenants")
                .key("tenant", STRING)
                .column("names", STRING)
                .column("roles", STRING)
                .column("clientIds", STRING)
                .column("topics", STRING)
                .column("kicks", INT64)
                .column("kicksDay", INT64)
                .build();
    }
}
