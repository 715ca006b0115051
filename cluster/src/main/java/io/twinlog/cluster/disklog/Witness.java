package io.twinlog.cluster.disklog;

import io.twinlog.cluster.Seat;
import io.twinlog.cluster.membership.ClusterContext;
import io.twinlog.cluster.membership.Peer;
import io.twinlog.cluster.membership.Peers;
import io.twinlog.cluster.messages.Boots;
import io.twinlog.cluster.messages.BootstrapConfig;
import io.twinlog.cluster.messages.DiskPhase;
import io.twinlog.cluster.messages.DiskReport;
import io.twinlog.cluster.messages.Lineage;
import io.twinlog.cluster.messages.Sighting;
import io.twinlog.ports.WriteBatch;
import io.twinlog.protocol.ByteSink;
import io.twinlog.raft.Configuration;
import io.twinlog.raft.Member;
import io.twinlog.raft.Position;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;

/**
 * Remembers the boots and acknowledgements of the other disks, so that an old copy of one is exposed. It also remembers
 * those that were outvoted, since they may have been unable to.
 */
public final class Witness {
    private final ClusterContext context;
    private final Peers peers;
    private final Map<Member, Sighting> sightings = new TreeMap<>();

    private Map<Member, Sighting> flushed = new TreeMap<>();
    private boolean changed;
    private boolean bootsChanged;
    private boolean writing;
    private long writeAt;
    private int opening;
    /** That of the last entry in this node's log, or none before the log has been read. */
    private long era = -1;

    public Witness(ClusterContext context, Peers peers) {
        this.context = context;
        this.peers = peers;
    }

    /** Starts from what the log store holds. A write to the store's earlier content may never finish. */
    void open(List<Sighting> stored) {
        opening++;
        writing = false;
        flushed = new TreeMap<>();
        stored.forEach(this::merge);
        changed = true;
        bootsChanged = true;
    }

    /** What was seen in one era says nothing of the logs of the next. */
    void follow(Position last) {
        if (era >= 0 && Era.of(last.term()) > era) {
            List<Sighting> verdicts = verdicts();
            forget();
            verdicts.forEach(this::put);
        }
        era = Era.of(last.term());
    }

    void forget() {
        sightings.clear();
        changed = true;
        bootsChanged = true;
    }

    /** Whether the peer's sightings hold in the given era. */
    static boolean speaksFor(Peer peer, long era) {
        return Era.of(peer.report().disk().last().term()) >= era;
    }

    /**
     * Names a seat that shares its vote with a founder who, by its own log, has always voted alone. No seat can be added
     * unseen by such a founder, so its folder is from before the cluster grew. Ask before the peer is {@link #review seen}.
     */
    Optional<String> unknownFellowVoter(Member own, Configuration voters) {
        BootstrapConfig bootstrapConfig = context.bootstrapConfig();
        if (bootstrapConfig == null
                || !bootstrapConfig.founders().equals(List.of(own))
                || !voters.members().equals(List.of(own))) {
            return Optional.empty();
        }
        return peers.heard().stream()
                .filter(peer -> peer.inOurCluster() && speaksFor(peer, era))
                .filter(peer -> peer.report().disk().configuration().members().containsAll(List.of(own, peer.disk())))
                .map(peer -> peer.seat)
                .filter(seat -> sightings.keySet().stream()
                        .noneMatch(seen -> seen.seat().equals(seat)))
                .findFirst();
    }

    List<Sighting> sightings() {
        return List.copyOf(sightings.values());
    }

    List<Sighting> verdicts() {
        return sightings.values().stream().filter(Sighting::outvoted).toList();
    }

    void noteOutvoted(Member disk) {
        noteAcknowledged(disk, Sighting.OUTVOTED);
        context.requestReview();
    }

    void noteOutvoted(String seat, long diskId) {
        noteOutvoted(new Member(seat, diskId));
    }

    /** The id of the peer's boot that is safely on our disk, or zero. */
    public long flushedBootOf(Peer peer) {
        Sighting sighting = peer.lastBeacon() == null ? null : flushed.get(peer.disk());
        return sighting == null ? 0 : sighting.bootId();
    }

    /** Notes what a follower has acknowledged to this leader, which is newer than that follower's own report. */
    void noteAcknowledged(Member disk, long committedIndex) {
        Sighting known = sightings.get(disk);
        if (known != null) {
            put(known.acknowledging(committedIndex));
        }
    }

    /** Takes in the peers' reports, and stores what is new: a boot at once, acknowledgements now and then. */
    void review(Configuration voters) {
        List<Peer> heard = peers.heard().stream().filter(Peer::inOurCluster).toList();
        for (Peer peer : heard) {
            for (Sighting told : peer.report().disk().sightings()) {
                if (told.accepted() && voters.contains(told.disk()) && (told.outvoted() || speaksFor(peer, era))) {
                    merge(told);
                }
            }
        }
        heard.forEach(this::see);
        if (sightings.size() > 2 * Seat.MAX_SEATS) {
            List<Member> running = heard.stream().map(Peer::disk).toList();
            sightings.keySet().removeIf(disk -> !voters.contains(disk) && !running.contains(disk));
        }
        if (changed && !writing && (bootsChanged || context.now() >= writeAt)) {
            write();
        }
    }

    /** Whether a boot of the peer's disk was seen that the disk does not record. */
    boolean exposes(Peer peer) {
        Sighting known = sightings.get(peer.disk());
        return known != null && peer.report().disk().boots().lacks(known.bootCount(), known.bootId());
    }

    /**
     * Whether the disk of a peer with another history has gone back. One that lacks an entry of ours which it once held has,
     * however often either node has started since.
     */
    boolean sawMoreOf(Peer peer) {
        Sighting known = sightings.get(peer.disk());
        Lineage theirs = Objects.requireNonNull(peer.lastBeacon()).lineage();
        return exposes(peer)
                || (known != null
                        && context.lineage().differencesFrom(theirs).anyMatch(index -> known.acknowledged() >= index));
    }

    private void see(Peer peer) {
        DiskPhase phase = peer.standing().diskPhase();
        DiskReport disk = peer.report().disk();
        if ((phase == DiskPhase.CHECKING || phase.inGroup()) && !exposes(peer)) {
            merge(new Sighting(
                    peer.disk(),
                    disk.boots().count(),
                    disk.boots().current(),
                    phase.inGroup(),
                    speaksFor(peer, era) ? disk.acknowledged() : 0));
        }
    }

    private void merge(Sighting told) {
        Sighting known = sightings.get(told.disk());
        long bootEra = Boots.eraOf(told.bootCount());
        if (known == null || bootEra > Boots.eraOf(known.bootCount())) {
            bootsChanged = true;
            put(told);
        } else if (bootEra < Boots.eraOf(known.bootCount())) {
            return;
        } else if (told.bootCount() > known.bootCount()) {
            bootsChanged = true;
            put(told.acknowledging(known.acknowledged()));
        } else if (told.bootId() == known.bootId() && told.accepted()) {
            put(told.acknowledging(known.acknowledged()));
        } else {
            put(known.acknowledging(told.acknowledged()));
        }
    }

    private void put(Sighting sighting) {
        if (!sighting.equals(sightings.put(sighting.disk(), sighting))) {
            changed = true;
            bootsChanged |= sighting.outvoted();
        }
    }

    private void write() {
        boolean sync = bootsChanged;
        int during = opening;
        Map<Member, Sighting> written = new TreeMap<>(sightings);
        byte[] value =
                new ByteSink().writeList(written.values(), Sighting::write).toByteArray();
        changed = false;
        bootsChanged = false;
        writing = true;
        writeAt = context.now() + context.intervals.calm();
        context.ports.logStore().write(new WriteBatch().put(LogKeys.WITNESSED, value), sync, () -> {
            if (during != opening) {
                return;
            }
            writing = false;
            if (sync) {
                flushed = written;
                peers.heard().stream()
                        .filter(peer -> peer.standing().diskPhase() == DiskPhase.CHECKING)
                        .forEach(peer -> peer.sendBeaconAt(0));
                context.requestReview();
            }
        });
    }
}
