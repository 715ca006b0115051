package io.twinlog.server.security;

import java.util.Set;

/** The operators' actions that a credential needs no {@code admin:*} for, since they concern only what it has done itself. */
public final class OwnActivity {
    public static final String TOP = "top";
    public static final String SLOW_CALLS = "slow-calls";
    public static final String CLIENTS = "clients";
    public static final Set<String> REPORTS = Set.of(TOP, SLOW_CALLS, CLIENTS);

    /** Adds to the audit trail. */
    public static final String NOTE = "audit-note";

    private OwnActivity() {}
}
