package io.twinlog.broker;

import static io.twinlog.client.Columns.with;
import static io.twinlog.client.TableBuilder.diskTable;
import static io.twinlog.protocol.ColumnType.INT64;
import static io.twinlog.protocol.ColumnType.STRING;

import io.twinlog.client.Arguments;
import io.twinlog.client.Result;
import io.twinlog.client.Row;
import io.twinlog.client.Steps;
import io.twinlog.protocol.StepResult;
import io.twinlog.protocol.TableDefinition;
import io.twinlog.registry.Claim;
import io.twinlog.registry.Operation;
import io.twinlog.registry.Registration;
import io.twinlog.registry.Registry;
import java.net.URLDecoder;
import java.net.URLEncoder;
import java.nio.charset.StandardCharsets;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;

/**
 * The disk table that says which brokers have stored a session for a client ID, and which of those a clean start has ended. A row
 * is read in the ID's admission, and written by the connection that has the ID, or by a {@link SessionAudit}.
 */
final class Sessions {
    /** The brokers whose stored sessions still count, and those that must discard theirs. */
    record Holders(Set<String> current, Set<String> stale) {
        static final Holders NONE = new Holders(Set.of(), Set.of());

        List<String> staleBrokers() {
            return stale.isEmpty()
                    ? List.of()
                    : stale.stream()
                            .map(item -> URLDecoder.decode(item, StandardCharsets.UTF_8))
                            .toList();
        }

        boolean has(String broker) {
            return current.contains(item(broker)) || isStaleOn(broker);
        }

        boolean isStaleOn(String broker) {
            return stale.contains(item(broker));
        }

        Holders with(String broker) {
            return withAll(Set.of(item(broker)));
        }

        /** A stale session stays so. */
        Holders withAll(Set<String> items) {
            if (items.isEmpty()) {
                return this;
            }
            Holders more = new Holders(new HashSet<>(items), stale);
            more.current.removeAll(stale);
            more.current.addAll(current);
            return more;
        }

        Holders without(String broker) {
            Holders rest = new Holders(new HashSet<>(current), new HashSet<>(stale));
            rest.current.remove(item(broker));
            rest.stale.remove(item(broker));
            return rest;
        }

        /** A name may have commas and spaces. */
        private static String item(String broker) {
            return URLEncoder.encode(broker, StandardCharsets.UTF_8);
        }

        /** Once this broker has taken the request, and the stale sessions of some brokers were discarded. */
        Holders after(Request request, String broker, Collection<String> discarded) {
            if (equals(NONE) && !request.keepsSession()) {
                return this;
            }
            Set<String> counting = new HashSet<>(current);
            Set<String> ended = new HashSet<>(stale);
            if (request.cleanStart()) {
                counting.stream().filter(other -> !other.equals(item(broker))).forEach(ended::add);
                // The client may yet leave before this broker has discarded its own session.
                counting.retainAll(Set.of(item(broker)));
            }
            discarded.forEach(name -> ended.remove(item(name)));
            if (request.keepsSession() && !ended.contains(item(broker))) {
                counting.add(item(broker));
            }
            return new Holders(counting, ended);
        }
    }

    private final Operation put;
    private final Operation delete;
    private final long clusterId;

    Sessions(Registry registry, String tables, long clusterId) {
        this.clusterId = clusterId;
        String table = definition(tables).name();
        put = registry.prepare((steps, claim) -> steps.put(
                        table,
                        with("client", claim.clientId())
                                .and("current", claim.arg(0))
                                .and("stale", claim.arg(1))
                                .and("cluster", claim.arg(2))
                                .and("writer", claim.connection()))
                .quiet());
        delete = registry.prepare((steps, claim) ->
                steps.delete(table, with("client", claim.clientId())).quiet());
    }

    static TableDefinition definition(String tables) {
        return diskTable(tables + "_sessions")
                .key("client", STRING)
                .column("current", STRING)
                .column("stale", STRING)
                .column("cluster", INT64)
                // It makes each owner's write a change of the row.
                .column("writer", STRING)
                .build();
    }

    /** The first step of each admission. */
    static BiConsumer<Steps, Claim> reading(String tables) {
        return (steps, claim) -> steps.get(definition(tables).name(), with("client", claim.clientId()));
    }

    Holders holdersIn(Result admission) {
        return admission.steps().get(0) instanceof StepResult.OneRow found && found.row() != null
                ? holdersIn(admission.toRow(found.tableId(), found.row()), clusterId)
                : Holders.NONE;
    }

    /** A restored row ends no session: its brokers may have discarded theirs after the backup, and stored new ones. */
    static Holders holdersIn(Row row, long clusterId) {
        Set<String> current = Set.copyOf(Rows.items(Rows.text(row, "current")));
        Set<String> stale = Set.copyOf(Rows.items(Rows.text(row, "stale")));
        return stale.isEmpty() || (Rows.has(row, "cluster") && row.getLong("cluster") == clusterId)
                ? new Holders(current, stale)
                : new Holders(current, Set.of()).withAll(stale);
    }

    CompletableFuture<Result> write(Registration owner, Holders holders) {
        return holders.equals(Holders.NONE)
                ? owner.runAsync(delete, Arguments.none())
                : owner.runAsync(
                        put,
                        Arguments.of(String.join(",", holders.current), String.join(",", holders.stale))
                                .add(clusterId));
    }
}
