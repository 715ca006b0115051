package io.twinlog.broker;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Value;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Registry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Predicate;
import java.util.stream.Stream;

/** Follows which brokers may have stored sessions that {@link Sessions} does not list, and who is to get those that have no owner. */
final class UnlistedSessions {
    /** The key of the row that names the brokers which are listing their sessions, or cannot. No client has this ID. */
    static final String ANY_CLIENT = "";

    /**
     * @param listing those in the row of {@link #ANY_CLIENT}
     * @param stores all the brokers that store sessions
     * @param awaited those that have never listed their sessions in this cluster
     */
    record Known(List<String> listing, Set<String> stores, List<String> awaited, NavigableMap<String, Heir> heirs) {
        /** They count as holders of every client ID, so that a clean start leaves them a mark. */
        List<String> brokersBesides(String admittingBroker) {
            return listing.isEmpty() && awaited.isEmpty()
                    ? List.of()
                    : Stream.concat(listing.stream(), awaited.stream())
                            .filter(broker -> !broker.equals(admittingBroker))
                            .toList();
        }

        private Known without(String broker) {
            Predicate<String> isOther = other -> !other.equals(broker);
            return new Known(
                    listing.stream().filter(isOther).toList(),
                    stores,
                    awaited.stream().filter(isOther).toList(),
                    heirs);
        }

        Heir heirOf(String clientId) {
            return Heirs.find(heirs, clientId);
        }
    }

    private final String tables;
    private final AtomicLong reads = new AtomicLong();
    private long newestRead;
    private volatile Known known = new Known(List.of(), Set.of(), List.of(), new TreeMap<>());

    UnlistedSessions(String tables) {
        this.tables = tables;
    }

    /** Call it before the ID's row is read, since a broker leaves these after it has listed its sessions. */
    Known known() {
        return known;
    }

    Stream<TableWatch> watches(Twinlog db) {
        Runnable readAgain = () -> Rows.readUntilDone(db, () -> read(db), 0);
        return Stream.of(
                        Map.entry(Sessions.tableOf(tables), List.of(Value.of(ANY_CLIENT))),
                        Map.entry(SessionStores.definition(tables).name(), List.<Value>of()),
                        Map.entry(Heirs.definition(tables).name(), List.<Value>of()))
                .map(rows -> new TableWatch(db, rows.getKey(), rows.getValue(), change -> readAgain.run(), readAgain));
    }

    CompletableFuture<?> read(Twinlog db) {
        long number = reads.incrementAndGet();
        CompletableFuture<SortedMap<String, Boolean>> stores = new SessionStores(db, tables).listAsync();
        CompletableFuture<NavigableMap<String, Heir>> heirs = new Heirs(db, tables).listAsync();
        return new SessionRows(db, tables)
                .read(ANY_CLIENT)
                .thenCompose(listing -> stores.thenAcceptBoth(
                        heirs,
                        (brokers, all) -> note(
                                number,
                                new Known(
                                        listing.brokers(),
                                        brokers.keySet(),
                                        SessionStores.unlistedAmong(brokers),
                                        all))));
    }

    /**
     * Has the awaited brokers list this one ID at once, unless its row says whose it is.
     *
     * @return what is known for this ID
     */
    CompletableFuture<Known> inquire(Broker broker, Registry registry, String clientId, Claimant asker) {
        Known before = known;
        if (before.awaited.isEmpty()
                || asker.isEntitled()
                || before.heirOf(clientId).isFor(clientId, asker.user())) {
            return CompletableFuture.completedFuture(before);
        }
        return new SessionRows(broker.db(), tables).read(clientId).thenCompose(row -> {
            CompletableFuture<Known> after = CompletableFuture.completedFuture(before);
            if (row.user() != null || row.names(asker.user())) {
                return after;
            }
            for (String other : before.awaited) {
                after = after.thenCombine(
                        broker.questions().askForListing(registry.lease(), other, clientId),
                        (sofar, answer) -> answer == Questions.Answer.DONE ? sofar.without(other) : sofar);
            }
            return after;
        });
    }

    private synchronized void note(long read, Known found) {
        if (read > newestRead) {
            newestRead = read;
            known = found;
        }
    }
}
