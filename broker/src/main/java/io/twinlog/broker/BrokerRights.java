package io.twinlog.broker;

import io.twinlog.client.Twinlog;
import java.util.List;
import java.util.stream.Collectors;
import java.util.stream.Stream;

/** The least that a broker's credential needs. It reads what operators decide, and writes only what it knows of its devices. */
public final class BrokerRights {
    private static final List<String> READ = List.of("users", "policies", "kicks", "bans", "heirs", "versions");
    private static final List<String> WRITTEN = List.of(
            "clients",
            "takeovers",
            "counts",
            "sessions",
            "stores",
            "handovers",
            "inquiries",
            "last_users",
            "queues",
            "queue_clients",
            "queue_takeovers");

    private BrokerRights() {}

    /** Makes the tables that a broker with these rights cannot make, and returns the rights. It blocks. */
    public static String prepare(Twinlog db, String tables, String broker) {
        BrokerTables.createKeepingPolicies(db, tables).join();
        return Stream.of(
                        READ.stream().map(table -> "read:" + tables + "_" + table),
                        WRITTEN.stream().map(table -> "write:" + tables + "_" + table),
                        Stream.of("write:" + Secrets.separate(db, tables, broker)))
                .flatMap(grants -> grants)
                .collect(Collectors.joining(","));
    }
}
