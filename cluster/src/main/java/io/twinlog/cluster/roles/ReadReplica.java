package io.twinlog.cluster.roles;

import io.twinlog.cluster.ClusterStatus;
import io.twinlog.cluster.ClusterStatus.Contact;
import io.twinlog.cluster.ClusterStatus.Role;
import io.twinlog.cluster.ClusterStatus.SeatStatus;
import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.cluster.LinkStatus;
import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.memorylog.EpochTables;
import io.twinlog.cluster.memorylog.MemoryFetch;
import io.twinlog.cluster.messages.ClusterConfig;
import io.twinlog.cluster.messages.Epoch;
import io.twinlog.cluster.messages.PeerCodec;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.News;
import io.twinlog.cluster.messages.PeerMessage.Place;
import io.twinlog.cluster.messages.PeerMessage.Pulled;
import io.twinlog.cluster.messages.PeerMessage.Stripe;
import java.util.List;
import org.jspecify.annotations.Nullable;

/** A node with no seat and no disk, which pulls the memory log from a follower or from another replica. */
final class ReadReplica implements Participant {
    private record Upstream(long applied, String lockManager, List<String> path) {}

    private final ClusterContext context;
    private final EpochTables tables;
    private MemoryFetch fetch;
    private @Nullable Upstream last;
    private long pulledAt = Peer.NEVER;
    /** Whether it has been level with its source since its tables were last dropped. */
    private boolean caughtUp;

    /** Seats that were chosen since anything last came. */
    private int vainChoices;

    /** Since when it has been told again and again of a cluster that lacks its epoch, and of nothing else. */
    private long contradictedAt = Long.MAX_VALUE;

    private long lastContradictedAt = Peer.NEVER;

    ReadReplica(ClusterContext context, EpochTables tables) {
        this.context = context;
        this.tables = tables;
        this.fetch = newFetch();
        context.levels.screenWith(this::noteLevel);
    }

    private boolean noteLevel(PeerCodec.Envelope envelope) {
        if (envelope.message() instanceof News news && isLater(news.config())) {
            context.levels.startAgainAt(envelope.level());
        }
        return true;
    }

    @Nullable
    String source() {
        return following() ? fetch.source() : null;
    }

    @Override
    public void onMessage(String from, PeerMessage message) {
        switch (message) {
            case News news
            when contradicts(news.config()) -> onContradiction(news.config().epoch());
            case News news -> onNews(news);
            case Declined declined -> fetch.onDeclined(declined);
            case Pulled pulled when pulled.upstream().contains(context.name()) -> fetch.changeSource();
            case Pulled pulled -> {
                if (fetch.onPulled(pulled)) {
                    last = new Upstream(pulled.applied(), pulled.lockManager(), pulled.upstream());
                    pulledAt = context.now();
                    contradictedAt = Long.MAX_VALUE;
                    vainChoices = 0;
                    caughtUp = !fetch.copying() && (caughtUp || tables.applied() >= pulled.applied());
                }
            }
            default -> {}
        }
    }

    @Override
    public void onConnected(String address) {}

    @Override
    public void onDisconnected(String address, boolean refused) {
        fetch.abandon(address);
    }

    @Override
    public long poll() {
        return fetch.poll();
    }

    @Override
    public boolean following() {
        return caughtUp && !fetch.copying() && context.now() - pulledAt < context.intervals.patience();
    }

    @Override
    public void rebuildMemory() {
        tables.distrust();
        caughtUp = false;
        fetch = new MemoryFetch(context, tables, this::seatsToTry, Place.START_OF_COPY, 0);
    }

    @Override
    public String waitingFor() {
        if (!following()) {
            return fetch.copying()
                    ? "this replica is copying the memory tables"
                    : "this replica has found no node to feed it";
        }
        return lockManager().isEmpty() ? "this replica's source knows no lock manager" : "";
    }

    @Override
    public ClusterStatus status() {
        Epoch epoch = context.config().epoch();
        String leader = lockManager().isEmpty() ? null : lockManager();
        long sourceApplied = Math.max(tables.applied(), last == null ? 0 : last.applied());
        List<SeatStatus> seats = context.config().allSeats().stream()
                .map(seat -> new SeatStatus(
                        seat,
                        context.addressOf(seat),
                        upstream().contains(seat) || seat.equals(leader) ? Contact.HEARD : Contact.SILENT,
                        Role.UNKNOWN,
                        0,
                        Role.UNKNOWN,
                        0,
                        0))
                .toList();
        return new ClusterStatus(
                context.name(),
                context.clusterId(),
                waitingFor().isEmpty(),
                epoch.number(),
                epoch.beganAtMillis(),
                epoch.cause(),
                waitingFor(),
                List.of(),
                new ClusterStatus.Log(leader, 0, 0, 0, 0),
                new ClusterStatus.Log(leader, term(), sourceApplied, sourceApplied, tables.applied()),
                seats,
                Seat.names(context.config().outgoing()),
                false,
                tables.windowBytes(),
                source(),
                LinkStatus.UNKNOWN);
    }

    @Override
    public long term() {
        return fetch.sourceTerm();
    }

    @Override
    public boolean willFeedReplicas() {
        return following();
    }

    @Override
    public String lockManager() {
        return last != null && following() ? last.lockManager() : "";
    }

    @Override
    public List<String> upstream() {
        return last == null ? List.of() : last.path();
    }

    private boolean contradicts(ClusterConfig told) {
        return !isLater(told) && !told.epoch().equals(context.config().epoch());
    }

    /** In one history, a later epoch has both a higher number and a higher revision. */
    private boolean isLater(ClusterConfig told) {
        ClusterConfig own = context.config();
        return told.epoch().number() > own.epoch().number() && told.revision() > own.revision();
    }

    /** One report may be late, or from a node that is about to be deposed. The tables and their watches cannot go back. */
    private void onContradiction(Epoch told) {
        long patience = 2 * context.intervals.patience();
        contradictedAt =
                context.now() - lastContradictedAt > patience ? context.now() : Math.min(contradictedAt, context.now());
        lastContradictedAt = context.now();
        caughtUp = false;
        fetch.changeSource();
        if (context.now() - contradictedAt > patience) {
            throw new ForeignFolderException(
                    "this replica holds an epoch " + tables.epoch()
                            + " that has forked from the cluster's history, which is in an epoch " + told.number()
                            + " of its own. The seats may run on old copies of their folders. Start this replica again to follow them");
        }
    }

    private void onNews(News news) {
        contradictedAt = Long.MAX_VALUE;
        context.join(news.bootstrapConfig());
        context.learn(news.config());
        news.racks().forEach((seat, rack) -> context.racks.learn(seat, rack, context.config()));
        vainChoices = 0;
        if (context.config().epoch().number() > tables.epoch()) {
            caughtUp = false;
            tables.beginEpoch(context.config().epoch());
            fetch = newFetch();
        } else {
            fetch.askAgain();
        }
    }

    private MemoryFetch newFetch() {
        return new MemoryFetch(context, tables, this::seatsToTry, new Place(0, null, Stripe.ALL), 0);
    }

    /** Lists the seats in this replica's rack first. */
    private List<String> seatsToTry() {
        List<String> all = context.config().allSeats();
        List<String> near = all.stream().filter(context.racks::isNear).toList();
        List<String> seats = vainChoices++ < 2 * near.size() ? near : all;
        return seats.stream().map(context::addressOf).toList();
    }
}
