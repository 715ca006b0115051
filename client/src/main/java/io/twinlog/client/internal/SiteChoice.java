package io.twinlog.client.internal;

import io.twinlog.protocol.Generations;
import io.twinlog.protocol.Reply;

/** Which site of a pair a client is at. It leaves only for a primary of a later generation than any that it has met. */
final class SiteChoice {
    private static final long NONE = -1;

    private long id;
    private boolean isPaired;
    private boolean isBlank;
    /** The latest of the present site. */
    private long generation;

    private long primarysGeneration = NONE;

    /** Zero until a node has answered. A cluster without another site has its own id here. */
    long id() {
        return id;
    }

    boolean isPaired() {
        return isPaired;
    }

    /** Whether the cluster had no tables and no other site when it last said so. */
    boolean isBlank() {
        return isBlank;
    }

    static boolean isPaired(Reply.Welcome welcome) {
        return welcome.site() != null && !siteOf(welcome).isBlank();
    }

    static boolean isBlank(Reply.Welcome welcome) {
        return siteOf(welcome).isBlank();
    }

    boolean isStandby() {
        return Generations.isStandby(Generations.start(generation));
    }

    boolean hasMetPrimary() {
        return primarysGeneration != NONE;
    }

    private static Reply.Welcome.Site siteOf(Reply.Welcome welcome) {
        Reply.Welcome.Site site = welcome.site();
        return site != null ? site : new Reply.Welcome.Site(welcome.clusterId(), 0, false);
    }

    boolean isElsewhere(Reply.Welcome welcome) {
        return id != 0 && siteOf(welcome).id() != id;
    }

    boolean isOutrankedBy(Reply.Welcome welcome) {
        long epoch = siteOf(welcome).epoch();
        return epoch != 0 && !Generations.isStandby(epoch) && Generations.of(epoch) > primarysGeneration;
    }

    /** For a welcome that the client has accepted. */
    void onWelcome(Reply.Welcome welcome) {
        generation = isElsewhere(welcome) ? 0 : generation;
        id = siteOf(welcome).id();
        isPaired |= isPaired(welcome);
        isBlank = siteOf(welcome).isBlank();
        onEpoch(isBlank ? 0 : siteOf(welcome).epoch());
    }

    /** Returns whether that shows a change of the site's role. */
    boolean onEpoch(long epoch) {
        long told = Generations.of(epoch);
        if (told > primarysGeneration && epoch != 0 && !Generations.isStandby(epoch)) {
            primarysGeneration = told;
        }
        boolean isNews = told > generation;
        generation = Math.max(generation, told);
        return isNews;
    }

    void forget() {
        id = generation = 0;
        primarysGeneration = NONE;
        isPaired = isBlank = false;
    }
}
