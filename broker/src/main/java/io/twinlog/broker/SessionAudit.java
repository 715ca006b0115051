package io.twinlog.broker;

import static io.twinlog.client.Columns.with;

import io.twinlog.broker.Sessions.Holders;
import io.twinlog.client.Page;
import io.twinlog.client.Row;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Predicate;

/**
 * Brings {@link Sessions} in line with what one broker has stored, since its sessions also expire, or are lost with its files.
 *
 * <p>It owns no ID, so it commits only if the row is still as it read it. An owner that finds its broker listed writes nothing, and
 * so would not stop a removal that is on its way. That is why the owner of an ID that is {@linkplain #isForgetting being forgotten}
 * always writes.
 */
public final class SessionAudit {
    private static final int PAGE_ROWS = 1000;
    private static final int BATCH_ROWS = 64;
    private static final long PAUSE_MILLIS = 250;

    private final Broker broker;
    private final String table;
    private final Set<String> forgetting = ConcurrentHashMap.newKeySet();
    private boolean lastRunFinished;

    SessionAudit(Broker broker, String tables) {
        this.broker = broker;
        this.table = Sessions.definition(tables).name();
    }

    boolean isForgetting(String clientId) {
        return forgetting.contains(clientId);
    }

    /**
     * Reads the whole table, at up to 4,000 rows a second. Call it now and then, once the broker has loaded its sessions.
     *
     * @param lasting the IDs whose sessions the broker keeps beyond their connections
     * @param isPresent whether the broker now has a session for an ID, or a connection that has asked for the ID
     */
    public synchronized void run(Set<String> lasting, Predicate<String> isPresent) throws InterruptedException {
        if (lastRunFinished) {
            forgetting.clear();
        }
        lastRunFinished = false;
        Set<String> unlisted = new HashSet<>(lasting);
        for (Scan scan = Scan.of(table).limit(PAGE_ROWS); scan != null; ) {
            Page page = broker.db().reads().scan(scan);
            List<String> gone = new ArrayList<>();
            for (Row row : page.rows()) {
                String clientId = row.getString("client");
                if (Sessions.holdersIn(row).has(broker.name())) {
                    unlisted.remove(clientId);
                    gone.add(clientId);
                }
            }
            gone.removeIf(isPresent);
            forgetting.addAll(gone);
            correct(gone, isPresent);
            scan = page.more() ? page.next(scan) : null;
            Thread.sleep(page.more() ? PAUSE_MILLIS : 0);
        }
        correct(unlisted.stream().filter(Rows::fitsAKey).toList(), clientId -> true);
        lastRunFinished = true;
    }

    private void correct(List<String> clientIds, Predicate<String> isPresent) {
        for (int first = 0; first < clientIds.size(); first += BATCH_ROWS) {
            List<String> batch = clientIds.subList(first, Math.min(first + BATCH_ROWS, clientIds.size()));
            broker.db().transact(transaction -> {
                batch.forEach(clientId -> correct(transaction, clientId, isPresent));
                return true;
            });
        }
    }

    private void correct(Transaction transaction, String clientId, Predicate<String> isPresent) {
        Holders listed = transaction
                .get(table, with("client", clientId))
                .map(Sessions::holdersIn)
                .orElse(Holders.NONE);
        Holders next = isPresent.test(clientId) ? listed.with(broker.name()) : listed.without(broker.name());
        if (next.equals(listed)) {
            return;
        } else if (next.equals(Holders.NONE)) {
            transaction.delete(table, with("client", clientId));
        } else {
            transaction.upsert(
                    table,
                    with("client", clientId)
                            .and("current", String.join(",", next.current()))
                            .and("stale", String.join(",", next.stale())));
        }
    }
}
