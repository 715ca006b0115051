package io.twinlog.server.services;

import io.twinlog.client.Twinlog;
import io.twinlog.server.json.Input;
import io.twinlog.server.security.Delegation;
import org.jspecify.annotations.Nullable;

/**
 * One call of an {@link Operation}.
 *
 * @param delegation null if the client has the caller's own rights. Otherwise it has more, and the operation must keep to the mandate
 */
public record Invocation(Twinlog db, @Nullable Delegation delegation, Input arguments, CommitNote note) {}
