package io.twinlog.core.engine;

import io.twinlog.core.cluster.Logs;
import io.twinlog.core.manager.Link;
import io.twinlog.core.manager.LockManager;
import io.twinlog.core.state.DiskState;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Starts and stops the lock manager as this node's leadership comes and goes, and tells clients where to attach. */
final class Role {
    private static final Logger LOG = LoggerFactory.getLogger(Role.class);

    private final Logs logs;
    private final Registrar registrar;
    private final Applier applier;
    private final Links links;
    private final Runnable onChange;
    private @Nullable LockManager manager;
    private String leaderAddressSent = "";

    /** @param onChange is run when the lock manager has started or stopped, before clients hear of it */
    Role(Logs logs, DiskState disk, Applier applier, Links links, Runnable onChange) {
        this.logs = logs;
        this.registrar = new Registrar(logs, disk);
        this.applier = applier;
        this.links = links;
        this.onChange = onChange;
    }

    /** Null unless this node is the lock manager. */
    @Nullable
    LockManager manager() {
        return manager;
    }

    void attach(Link link, Request.Attach attach) {
        boolean registering = manager == null && logs.leadership() != 0;
        links.noteAttach(link, registering ? attach : null);
        if (manager != null) {
            manager.attach(link, attach);
        } else if (!registering) {
            link.accept(detached());
        }
    }

    /** Registers this node if it leads, and otherwise tells clients of any new leader. */
    void poll() {
        if (manager != null) {
            return;
        }
        long registration = registrar.advance(applier.memory(), applier.appliedIndex());
        if (registration != 0) {
            LOG.info(
                    "This node is the lock manager, with registration {} in epoch {}",
                    registration,
                    applier.memory().epoch());
            LockManager started = new LockManager(applier.context(), registration);
            manager = started;
            onChange.run();
            links.onRegistered(started::attach, detached());
        } else if (logs.leadership() == 0 && (links.hasWaitingAttach() || hasNewLeader())) {
            links.detachAll(detached());
        }
        leaderAddressSent = logs.leaderAddress();
    }

    /** Comes before anything else that follows news from the logs, so that a deposed lock manager never acts. */
    void stopIfDeposed() {
        if (manager != null && !registrar.isCurrent()) {
            LOG.info("Registration {} has ended on this node", manager.registration());
            manager.stop();
            manager = null;
            onChange.run();
            links.detachAll(detached());
        }
    }

    /** Whether {@link #poll} or {@link #stopIfDeposed} has something to do. */
    boolean hasWork() {
        return manager != null
                ? !registrar.isCurrent()
                : hasNewLeader() || registrar.canAdvance(applier.appliedIndex());
    }

    private boolean hasNewLeader() {
        return !logs.leaderAddress().equals(leaderAddressSent);
    }

    private Reply.Detached detached() {
        return new Reply.Detached(applier.memory().epoch(), logs.leaderAddress(), logs.whyUnavailable());
    }
}
