package io.twinlog.raft;

import java.util.List;

/** A member to pass entries to, and those that it passes them to in turn. */
public record Route(Member to, List<Route> onward) {
    /** The most hops from a leader: within its rack, to another rack, to a third, and within that. */
    public static final int MOST_HOPS = 4;
}
