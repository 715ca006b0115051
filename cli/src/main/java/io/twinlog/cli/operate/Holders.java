package io.twinlog.cli.operate;

import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.protocol.Generations;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.standby.Site;
import io.twinlog.transactions.execute.CredentialHolders;
import io.twinlog.transactions.site.Holder;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The nodes that may take tokens: the seats, and the replicas and former seats in {@link CredentialHolders}. */
final class Holders {
    private static final String TABLE = CredentialHolders.TABLE.name();

    private final Twinlog db;
    private final NodeStatus status;
    private final Columns cluster;
    private final List<Seat> seats;

    Holders(Twinlog db) {
        this.db = db;
        status = new Operator(db).lockManagerStatus().join();
        cluster = Columns.with("cluster", Long.parseUnsignedLong(status.clusterId(), 16));
        seats = status.seats().stream()
                .map(seat -> new Seat(seat.name(), seat.address()))
                .toList();
        if (!isStandby()) {
            db.tables().create(CredentialHolders.TABLE);
        }
    }

    /** It runs no transactions. */
    private boolean isStandby() {
        return Generations.isStandby(status.epoch());
    }

    NodeStatus status() {
        return status;
    }

    /** Their addresses. A seat goes by its name, and any other node by NAME=HOST:PORT. */
    Map<String, String> addresses(Transaction tx) {
        Map<String, String> addresses = new TreeMap<>();
        seats.forEach(seat -> addresses.put(seat.name(), seat.address()));
        withoutSeats(tx).forEach(node -> addresses.put(node.toString(), node.address()));
        return addresses;
    }

    List<Seat> withoutSeats() {
        return isStandby()
                ? new Site(db)
                        .holders().join().stream()
                                .map(holder -> new Seat(holder.name(), holder.address()))
                                .filter(node -> !seats.contains(node))
                                .toList()
                : db.transact(tx -> withoutSeats(tx)).value();
    }

    private List<Seat> withoutSeats(Transaction tx) {
        List<Seat> nodes = new ArrayList<>();
        for (Scan scan = Scan.of(TABLE).prefix(cluster); scan != null; ) {
            Page page = tx.scan(scan);
            page.rows().forEach(row -> nodes.add(new Seat(row.getString("name"), row.getString("address"))));
            scan = page.more() ? page.next(scan) : null;
        }
        nodes.removeAll(seats);
        return nodes;
    }

    /** @param given each a name, or NAME=HOST:PORT */
    void forget(List<String> given) {
        List<Seat> recorded = withoutSeats();
        List<Holder> meant = given.stream().map(text -> find(text, recorded)).toList();
        if (isStandby()) {
            var _ = new Site(db).forget(meant).join();
            return;
        }
        db.transact(tx -> {
            meant.forEach(
                    node -> tx.delete(TABLE, cluster.and("name", node.name()).and("address", node.address())));
            return true;
        });
    }

    private static Holder find(String text, List<Seat> recorded) {
        List<Seat> meant = recorded.stream()
                .filter(node -> text.equals(node.name()) || text.equals(node.toString()))
                .toList();
        if (meant.size() != 1) {
            throw new IllegalArgumentException(
                    meant.isEmpty()
                            ? "no replica or former seat " + text + " is recorded; 'credentials holders' lists them"
                            : "several nodes are called " + text + "; name one of " + meant);
        }
        return new Holder(meant.getFirst().name(), meant.getFirst().address());
    }
}
