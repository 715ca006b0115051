package io.twinlog.node.replica;

import io.twinlog.cluster.Logs;
import io.twinlog.node.leader.ClientLink;
import io.twinlog.node.leader.HolderKeeper;
import io.twinlog.node.leader.LockManager;
import io.twinlog.node.leader.SeatClocks;
import io.twinlog.ports.NodeLog;
import io.twinlog.protocol.Reply;
import io.twinlog.protocol.Request;
import io.twinlog.transactions.state.DiskState;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;

/** Moves a node from role to role as its leadership comes and goes, and tells clients where to attach. */
final class Roles {
    private static final Logger LOG = NodeLog.of(Roles.class);

    private final Logs logs;
    private final DiskState disk;
    private final Applier applier;
    private final ClientLinks links;
    private final SeatClocks.Asker clockAsker;
    private Role role = new Role.Following();
    private @Nullable HolderKeeper holders;
    private String leaderAddressSent = "";

    Roles(Logs logs, DiskState disk, Applier applier, ClientLinks links, SeatClocks.Asker clockAsker) {
        this.logs = logs;
        this.disk = disk;
        this.applier = applier;
        this.links = links;
        this.clockAsker = clockAsker;
    }

    /** The role now. A lock manager that has been deposed is stopped first, so that it never acts again. */
    Role current() {
        if (role instanceof Role.Leading(Registrar registrar, LockManager manager) && !registrar.isCurrent()) {
            LOG.info("Registration {} has ended on this node", manager.registration());
            manager.stop();
            if (holders != null) {
                holders.close();
                holders = null;
            }
            role = new Role.Following();
            links.detachAll(detached());
        }
        return role;
    }

    /** Null unless this node is the lock manager. A cluster without credentials never asks for it. */
    @Nullable
    HolderKeeper holders() {
        if (current() instanceof Role.Leading && holders == null) {
            holders = new HolderKeeper(applier.context());
        }
        return holders;
    }

    /** The role as of the last pass, for those who only look. */
    Role last() {
        return role;
    }

    void attach(ClientLink link, Request.Attach attach) {
        Role now = current();
        links.keepAttach(link, attach);
        if (now instanceof Role.Leading leading) {
            leading.manager().sessions().attach(link, attach);
        } else if (logs.leadership() != 0) {
            links.noteUnansweredAttach();
        } else {
            link.accept(detached());
        }
    }

    /** Registers this node if it leads, and otherwise tells clients of any new leader. */
    void poll() {
        role = switch (current()) {
            case Role.Leading leading -> leading;
            case Role.Following following ->
                logs.leadership() == 0 ? follow(following) : register(new Registrar(logs, disk));
            case Role.Registering(Registrar registrar) ->
                logs.leadership() == 0 ? follow(new Role.Following()) : register(registrar);
        };
        leaderAddressSent = logs.leaderAddress();
    }

    private Role follow(Role.Following following) {
        if (links.hasUnansweredAttach() || (hasNewLeader() && knowsAnotherLeader())) {
            links.detachAll(detached());
        }
        return following;
    }

    /** Other news would cost a message to every client, just when the node can least afford it. */
    private boolean knowsAnotherLeader() {
        String leader = logs.leaderAddress();
        return !leader.isEmpty()
                && logs.seats().stream()
                        .noneMatch(seat -> seat.name().equals(logs.name())
                                && seat.address().equals(leader));
    }

    private Role register(Registrar registrar) {
        long registration = registrar.advance(applier.memory(), applier.appliedIndex());
        if (registration == 0) {
            return new Role.Registering(registrar);
        }
        LOG.info(
                "This node is the lock manager, with registration {} in epoch {}",
                registration,
                applier.memory().epoch());
        LockManager manager = new LockManager(applier.context(), registration, clockAsker);
        links.onRegistered(manager.sessions()::attach, detached());
        return new Role.Leading(registrar, manager);
    }

    /** Whether {@link #poll} has something to do. */
    boolean hasWork() {
        return switch (role) {
            case Role.Following _ -> hasNewLeader() || logs.leadership() != 0;
            case Role.Registering(Registrar registrar) ->
                hasNewLeader() || logs.leadership() == 0 || registrar.canAdvance(applier.appliedIndex());
            case Role.Leading leading -> !leading.registrar().isCurrent();
        };
    }

    private boolean hasNewLeader() {
        return !logs.leaderAddress().equals(leaderAddressSent);
    }

    private Reply.Detached detached() {
        return new Reply.Detached(applier.memory().epoch(), logs.leaderAddress(), logs.whyUnavailable());
    }
}
