package io.twinlog.broker;

import io.twinlog.client.Twinlog;
import io.twinlog.protocol.Value;
import io.twinlog.registry.Claimant;
import io.twinlog.registry.Registry;
import java.util.List;
import java.util.Map;
import java.util.NavigableMap;
import java.util.Set;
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
     * @param awaited those that have never listed their sessions in this history
     * @param behind those among them that did so before it
     */
    record Known(
            History history,
            List<String> listing,
            Set<String> stores,
            List<String> awaited,
            List<String> behind,
            NavigableMap<String, Heir> heirs) {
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
                    history,
                    listing.stream().filter(isOther).toList(),
                    stores,
                    awaited.stream().filter(isOther).toList(),
                    behind.stream().filter(isOther).toList(),
                    heirs);
        }

        Heir heirOf(String clientId) {
            return Heirs.find(heirs, clientId);
        }
    }

    private final String tables;
    private final AtomicLong reads = new AtomicLong();
    private long newestRead;
    private volatile Known known =
            new Known(new History(0, 0), List.of(), Set.of(), List.of(), List.of(), new TreeMap<>());
    private CompletableFuture<?> readAfterASwitch = CompletableFuture.completedFuture(true);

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
        CompletableFuture<SessionStores.Listing> stores = new SessionStores(db, tables).read();
        CompletableFuture<NavigableMap<String, Heir>> heirs = new Heirs(db, tables).listAsync();
        return new SessionRows(db, tables)
                .read(ANY_CLIENT)
                .thenCompose(listing -> stores.thenAcceptBoth(
                        heirs,
                        (brokers, all) -> note(
                                number,
                                new Known(
                                        brokers.history(),
                                        listing.brokers(),
                                        brokers.isListed().keySet(),
                                        SessionStores.unlistedAmong(brokers.isListed()),
                                        brokers.behind(),
                                        all))));
    }

    /**
     * Has the awaited brokers list this one ID at once, unless its row surely says whose it is.
     *
     * @return what is known for this ID
     */
    CompletableFuture<Known> inquire(Broker broker, Registry registry, String clientId, Claimant asker) {
        return known.history.equals(History.of(broker.db()))
                ? inquire(known, broker, registry, clientId, asker)
                : readOnce(broker.db()).thenCompose(read -> inquire(known, broker, registry, clientId, asker));
    }

    /** One read serves all the admissions that wait. */
    private synchronized CompletableFuture<?> readOnce(Twinlog db) {
        if (readAfterASwitch.isDone()) {
            readAfterASwitch = read(db);
        }
        return readAfterASwitch;
    }

    private CompletableFuture<Known> inquire(
            Known before, Broker broker, Registry registry, String clientId, Claimant asker) {
        if (before.awaited.isEmpty()
                || asker.isEntitled()
                || before.heirOf(clientId).isFor(clientId, asker.user())) {
            return CompletableFuture.completedFuture(before);
        }
        return new SessionRows(broker.db(), tables).read(clientId).thenCompose(row -> {
            CompletableFuture<Known> after = CompletableFuture.completedFuture(before);
            boolean hasOwner = row.user() != null || row.names(asker.user());
            if (hasOwner && row.isConfirmedIn(before.history)) {
                return after;
            }
            for (String other : hasOwner ? before.behind : before.awaited) {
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
