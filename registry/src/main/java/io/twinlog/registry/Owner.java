package io.twinlog.registry;

import io.twinlog.client.Row;

/**
 * Who has a client ID.
 *
 * @param broker the name that its registry was opened with
 * @param connection the {@linkplain Registration#connection ID of the connection}
 */
public record Owner(String broker, String connection) {
    /** Reads a row of {@linkplain Registry#clientsTable the table of clients}, as from a mirror or a watch. */
    public static Owner of(Row client) {
        return new Owner(client.getString("broker"), client.getString("connection"));
    }
}
