package io.twinlog.node;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.roles.Cluster;
import io.twinlog.node.replica.Engine;
import io.twinlog.ports.Ports;
import io.twinlog.protocol.Version;
import io.twinlog.transactions.execute.CredentialHolders;
import java.util.List;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/**
 * This node's own row of {@link CredentialHolders}. A node takes tokens only once it has applied the commit of that row.
 * So a revocation either finds the row, or is known to the node. Call one of the two methods often, on the loop.
 */
public final class HolderRecord {
    private static final long FIRST_PAUSE_NANOS = TimeUnit.MILLISECONDS.toNanos(200);

    /** The row is renewed this often, since an operator may forget a node that lives, and disks may go back. */
    private static final long RENEWAL_NANOS = TimeUnit.SECONDS.toNanos(10);

    private static final long LONGEST_PAUSE_NANOS = TimeUnit.SECONDS.toNanos(2);

    /** A wish for the row to be present or absent. Answers to an earlier one count for nothing. */
    private static final class Wish {
        final boolean present;

        @Nullable
        Version grantedAt;

        long pauseNanos = FIRST_PAUSE_NANOS;
        long askAtNanos = Long.MIN_VALUE;

        Wish(boolean present) {
            this.present = present;
        }
    }

    private final Seat self;
    private final Ports ports;
    private final Cluster cluster;
    private final Engine engine;
    private Wish wish = new Wish(true);
    private boolean mayHold;

    HolderRecord(Seat self, Ports ports, Cluster cluster, Engine engine) {
        this.self = self;
        this.ports = ports;
        this.cluster = cluster;
        this.engine = engine;
    }

    /** Works to have the row. Returns whether the node may take the tokens that it reads from now on. */
    public boolean keep() {
        wish = wish.present ? wish : new Wish(true);
        if (!cluster.leaderAddress().isEmpty() && engine.isWhole()) {
            ask(List.of(cluster.leaderAddress()));
        }
        Version applied =
                new Version(engine.epoch(), engine.memory().committed().position());
        mayHold |= wish.grantedAt != null && applied.compareTo(wish.grantedAt) >= 0;
        return mayHold;
    }

    /** Works to remove the row of a node that has stopped taking tokens. Returns whether it is gone. */
    public boolean giveUp() {
        wish = wish.present ? new Wish(false) : wish;
        mayHold = false;
        if (wish.grantedAt == null) {
            // A node without a seat is not told who leads.
            ask(cluster.seatAddresses());
        }
        return wish.grantedAt != null || cluster.clusterId() == 0;
    }

    private void ask(List<String> addresses) {
        Wish asked = wish;
        long now = ports.clock().nowNanos();
        if (cluster.clusterId() == 0 || now < asked.askAtNanos) {
            return;
        }
        asked.askAtNanos = now + ports.random().nextLong(asked.pauseNanos / 2, asked.pauseNanos);
        asked.pauseNanos = Math.min(2 * asked.pauseNanos, LONGEST_PAUSE_NANOS);
        byte[] key = CredentialHolders.key(cluster.clusterId(), self.name(), self.address());
        for (String address : addresses) {
            engine.setHolder(address, key, asked.present, version -> {
                asked.grantedAt = asked.grantedAt == null ? version : asked.grantedAt;
                asked.pauseNanos = FIRST_PAUSE_NANOS;
                asked.askAtNanos = now + RENEWAL_NANOS;
            });
        }
    }
}
