package io.twinlog.cli.operate;

import io.twinlog.client.Columns;
import io.twinlog.client.Page;
import io.twinlog.client.Scan;
import io.twinlog.client.Transaction;
import io.twinlog.client.Twinlog;
import io.twinlog.cluster.Seat;
import io.twinlog.server.admin.NodeStatus;
import io.twinlog.server.admin.Operator;
import io.twinlog.transactions.execute.CredentialHolders;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;

/** The nodes that may take tokens: the seats, and the replicas and former seats in {@link CredentialHolders}. */
final class Holders {
    private static final String TABLE = CredentialHolders.TABLE.name();

    private final Columns cluster;
    private final List<Seat> seats;

    Holders(Twinlog db) {
        NodeStatus status = new Operator(db).lockManagerStatus().join();
        cluster = Columns.with("cluster", Long.parseUnsignedLong(status.clusterId(), 16));
        seats = status.seats().stream()
                .map(seat -> new Seat(seat.name(), seat.address()))
                .toList();
        db.tables().create(CredentialHolders.TABLE);
    }

    /** Their addresses. A seat goes by its name, and any other node by NAME=HOST:PORT. */
    Map<String, String> addresses(Transaction tx) {
        Map<String, String> addresses = new TreeMap<>();
        seats.forEach(seat -> addresses.put(seat.name(), seat.address()));
        withoutSeats(tx).forEach(node -> addresses.put(node.toString(), node.address()));
        return addresses;
    }

    List<Seat> withoutSeats(Transaction tx) {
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
    void forget(Transaction tx, List<String> given) {
        List<Seat> recorded = withoutSeats(tx);
        for (String text : given) {
            List<Seat> meant = recorded.stream()
                    .filter(node -> text.equals(node.name()) || text.equals(node.toString()))
                    .toList();
            if (meant.size() != 1) {
                throw new IllegalArgumentException(
                        meant.isEmpty()
                                ? "no replica or former seat " + text + " is recorded; 'credentials holders' lists them"
                                : "several nodes are called " + text + "; name one of " + meant);
            }
            tx.delete(
                    TABLE,
                    cluster.and("name", meant.getFirst().name())
                            .and("address", meant.getFirst().address()));
        }
    }
}
