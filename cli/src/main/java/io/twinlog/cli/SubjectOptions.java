package io.twinlog.cli;

import io.twinlog.broker.policy.Subject;
import picocli.CommandLine.Option;

/** Options of which one names a user or a tenant. */
class SubjectOptions {
    Subject subject = Subject.ALL;

    @Option(names = "--user", paramLabel = "NAME", description = "For this user.")
    void user(String name) {
        subject = Subject.user(named(name));
    }

    @Option(names = "--tenant", paramLabel = "NAME", description = "For the users of this tenant.")
    void tenant(String name) {
        subject = Subject.tenant(named(name));
    }

    private static String named(String name) {
        if (name.isEmpty()) {
            throw new IllegalArgumentException("a name cannot be empty");
        }
        return name;
    }

    /** One of them may also name a role, or everybody. */
    static final class Any extends SubjectOptions {
        @Option(names = "--role", paramLabel = "NAME", description = "For the users with this role.")
        void role(String name) {
            if (name.contains(",")) {
                throw new IllegalArgumentException("no role has a comma. Give one role at a time");
            }
            subject = Subject.role(named(name));
        }

        @Option(names = "--all", description = "For all users.")
        boolean all;
    }
}
