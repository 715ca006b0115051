package io.twinlog.node.replica;

import io.twinlog.node.leader.LockManager;

/** What a node is to the memory log. Only {@link Roles} changes it. */
sealed interface Role {
    /** It applies what another node, if any, commits. */
    record Following() implements Role {}

    /** It leads both logs, and its registration is on its way through them. Attaches wait for that. */
    record Registering(Registrar registrar) implements Role {}

    /** It is the lock manager. */
    record Leading(Registrar registrar, LockManager manager) implements Role {}
}
