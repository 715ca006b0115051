package io.twinlog.core.cluster.membership;

import io.twinlog.core.cluster.ForeignFolderException;
import io.twinlog.core.port.FeatureLevel;
import io.twinlog.core.port.NodeLog;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.slf4j.Logger;

/**
 * The cluster's feature level, as far as this node knows. Every message begins with its sender's level, and a node adopts
 * that level before it reads on. So nothing of a higher level reaches a node, or its disk, before the level itself does.
 */
public final class Levels {
    private static final Logger LOG = NodeLog.of(Levels.class);
    private static final int MAX_PULLERS = 256;

    private record Puller(int level, long seenAt) {}

    private final Context context;

    /** The nodes that lately pulled from this one, and cannot follow as far as it can. */
    private final Map<String, Puller> olderPullers = new TreeMap<>();

    private int current = FeatureLevel.LOWEST;
    private Runnable onRise = () -> {};
    private int unreadableLevel;
    private long unreadableAt = Peer.NEVER;

    Levels(Context context) {
        this.context = context;
    }

    public int current() {
        return current;
    }

    public int highest() {
        return context.settings.highestLevel();
    }

    /** The action runs before anything of the new level is read. */
    public void onRise(Runnable action) {
        onRise = action;
    }

    public void adopt(int level) {
        if (level > current) {
            current = level;
            LOG.info("The cluster's feature level is {}", level);
            onRise.run();
            context.requestReview();
        }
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
        unreadableLevel = level;
        unreadableAt = context.now();
    }

    /** Why this node is turned away by its cluster, in one line; empty if it is not. */
    public String obstacle() {
        return context.now() - unreadableAt > context.pace.patience()
                ? ""
                : tooOld("the cluster", unreadableLevel, highest());
    }

    /** @param level the highest that the puller and all the replicas below it can follow */
    public void notePuller(String name, int level) {
        if (level >= highest()) {
            olderPullers.remove(name);
        } else if (olderPullers.size() < MAX_PULLERS || olderPullers.containsKey(name)) {
            olderPullers.put(name, new Puller(level, context.now()));
        }
    }

    /** The highest level that this node and all that pull from it can follow. */
    public int highestWithPullers() {
        forgetSilentPullers();
        return olderPullers.values().stream().mapToInt(Puller::level).min().orElse(highest());
    }

    public List<String> olderPullers() {
        forgetSilentPullers();
        return List.copyOf(olderPullers.keySet());
    }

    private void forgetSilentPullers() {
        olderPullers.values().removeIf(puller -> context.now() - puller.seenAt() > 2 * context.pace.patience());
    }
}
