package io.twinlog.transactions.execute;

/** Unwinds a run that cannot go on yet. It has no stack trace and no state, so one serves for each reason. */
final class Suspended extends RuntimeException {
    private static final long serialVersionUID = 1;

    static final Suspended LATCH = new Suspended(Workspace.Obstacle.LATCH);
    static final Suspended LOCK = new Suspended(Workspace.Obstacle.LOCK);
    static final Suspended NEEDS_LOCKS = new Suspended(Workspace.Obstacle.NEEDS_LOCKS);
    static final Suspended TOO_LARGE = new Suspended(Workspace.Obstacle.TOO_LARGE);

    /** Nothing is in its way, but it has missed as much as one fetch should ask for. */
    static final Suspended ENOUGH_MISSED = new Suspended(Workspace.Obstacle.NONE);

    final Workspace.Obstacle obstacle;

    private Suspended(Workspace.Obstacle obstacle) {
        super(null, null, false, false);
        this.obstacle = obstacle;
    }
}
