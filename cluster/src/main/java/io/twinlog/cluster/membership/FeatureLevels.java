package io.twinlog.cluster.membership;

import io.twinlog.cluster.ForeignFolderException;
import io.twinlog.cluster.messages.NodeReport;
import io.twinlog.cluster.messages.PeerCodec;
import io.twinlog.cluster.messages.PeerMessage;
import io.twinlog.cluster.messages.PeerMessage.Beacon;
import io.twinlog.cluster.messages.PeerMessage.Declined;
import io.twinlog.cluster.messages.PeerMessage.Pull;
import io.twinlog.ports.FeatureLevel;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.MalformedException;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.slf4j.Logger;

/**
 * The cluster's feature level, as far as this node knows. Every message begins with its sender's level, and a node adopts
 * that level before it reads on. So nothing of a higher level reaches a node, or its disk, before the level itself does.
 */
public final class FeatureLevels {
    private static final Logger LOG = NodeLog.of(FeatureLevels.class);
    private static final int MAX_PULLERS = 256;
    private static final String OLD_RELEASE = " runs a release before 0.7.0, or is held below feature level 6";
    private static final String HOW_TO_UPGRADE =
            "Upgrade every node to 0.7.0 and let the level rise to 6 first, or stop them all and start them on this release";

    private record Puller(int level, long seenAt) {}

    private final ClusterContext context;

    /** The nodes that lately pulled from this one, and cannot follow as far as it can. */
    private final Map<String, Puller> olderPullers = new TreeMap<>();

    private volatile int current = FeatureLevel.LOWEST;
    private Runnable onRise = () -> {};
    private Predicate<PeerCodec.Envelope> screen = _ -> true;
    private boolean held;
    private String obstacle = "";
    private long obstacleAt = Peer.NEVER;
    private long oldSeatAt = Peer.NEVER;

    FeatureLevels(ClusterContext context) {
        this.context = context;
    }

    /** Safe on any thread. */
    public int current() {
        return current;
    }

    public int highest() {
        return context.settings.highestLevel();
    }

    /** Until then this node only exchanges reports, and leaves its folder at the level that it found. */
    public boolean isLive() {
        return current >= FeatureLevel.LOWEST_LIVE;
    }

    /** The action runs before anything of the new level is read. */
    public void onRise(Runnable action) {
        onRise = action;
    }

    /** The test sees each message of a release that is not too old, before its level is adopted, and may turn it away. */
    public void screenWith(Predicate<PeerCodec.Envelope> test) {
        screen = test;
    }

    public void adopt(int level) {
        if (level > current) {
            current = level;
            obstacle = "";
            LOG.info("The cluster's feature level is {}", level);
            onRise.run();
            context.requestReview();
        }
    }

    /** For a read replica whose cluster has begun an epoch, perhaps from older folders. It keeps nothing of the last. */
    public void startAgainAt(int level) {
        current = Math.min(current, Math.max(level, FeatureLevel.LOWEST_LIVE));
    }

    /** The level that a message is sent at. A replica's pull must be read even by seats that have gone back to a lower one. */
    int of(PeerMessage message) {
        return message instanceof Pull pull && pull.replica() ? Math.min(current, FeatureLevel.LOWEST_LIVE) : current;
    }

    /** Takes the level that this node's disk holds, and ends the node if it cannot follow that far. */
    public void adoptStored(int level) {
        if (level > highest()) {
            throw folderTooNew(level, highest());
        }
        adopt(level);
    }

    public static ForeignFolderException folderTooNew(int level, int highest) {
        return new ForeignFolderException(tooOld("its data folder", level, highest) + ". Its data is untouched");
    }

    private static String tooOld(String what, int level, int highest) {
        return what + " is at feature level " + level + ", and this node follows only up to " + highest
                + ". Start it with a newer release, or without --max-feature-level";
    }

    /** Notes a message of a level that this node cannot follow. */
    public void noteUnreadable(int level) {
        noteObstacle(tooOld("the cluster", level, highest()));
    }

    /**
     * Whether a message may be read. A process that is starting sends at a low level too, so its release is known only by the
     * highest level that it says it can follow.
     *
     * @throws MalformedException if the sender's release is too old
     */
    public boolean admits(PeerCodec.Envelope envelope) {
        return isReadable(envelope) && screen.test(envelope);
    }

    private boolean isReadable(PeerCodec.Envelope envelope) {
        if (envelope.level() >= FeatureLevel.LOWEST_LIVE) {
            return true;
        }
        switch (envelope.message()) {
            case Beacon beacon
            when NodeReport.highestLevelIn(beacon.report()) < FeatureLevel.LOWEST_LIVE -> {
                oldSeatAt = context.now();
                if (!isLive()) {
                    noteObstacle(envelope.from() + OLD_RELEASE + ". " + HOW_TO_UPGRADE);
                }
                throw new MalformedException(envelope.from() + OLD_RELEASE);
            }
            case Pull pull
            when pull.highestLevel() < FeatureLevel.LOWEST_LIVE ->
                throw new MalformedException(envelope.from() + OLD_RELEASE);
            case Beacon _, Pull _, Declined _ -> {
                return true;
            }
            default -> {
                if (!isLive() && !hearsOldSeat()) {
                    noteObstacle(envelope.from() + " is at feature level " + envelope.level()
                            + ", and this node takes part only from level " + FeatureLevel.LOWEST_LIVE + ". "
                            + HOW_TO_UPGRADE);
                }
                return false;
            }
        }
    }

    public boolean hearsOldSeat() {
        return context.now() - oldSeatAt <= context.intervals.patience();
    }

    private void noteObstacle(String line) {
        obstacle = line;
        obstacleAt = context.now();
    }

    /** Why levels keep this node out of its cluster, in one line; empty if they do not. */
    public String obstacle() {
        return context.now() - obstacleAt > context.intervals.patience() ? "" : obstacle;
    }

    /** @param level the highest that the puller and all the replicas below it can follow */
    public void notePuller(String name, int level) {
        if (level >= highest()) {
            olderPullers.remove(name);
        } else if (olderPullers.size() < MAX_PULLERS || olderPullers.containsKey(name)) {
            olderPullers.put(name, new Puller(level, context.now()));
        }
    }

    public void hold(boolean wanted) {
        held = wanted;
    }

    public boolean isHeld() {
        return held;
    }

    /** The highest level that this node and all that pull from it can follow now. */
    public int highestWithPullers() {
        forgetSilentPullers();
        return olderPullers.values().stream().mapToInt(Puller::level).reduce(held ? current : highest(), Math::min);
    }

    public List<String> olderPullers() {
        forgetSilentPullers();
        return List.copyOf(olderPullers.keySet());
    }

    private void forgetSilentPullers() {
        olderPullers.values().removeIf(puller -> context.now() - puller.seenAt() > 2 * context.intervals.patience());
    }
}
