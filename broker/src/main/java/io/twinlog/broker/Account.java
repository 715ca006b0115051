package io.twinlog.broker;

import io.twinlog.protocol.Version;
import org.jspecify.annotations.Nullable;

/** A user that has logins. It is chained among the {@link Members}. Only the thread of the logins changes it. */
final class Account extends Chain<Account> {
    final String user;

    /** The first of their {@link Chain}. */
    @Nullable
    Login logins;

    volatile User row = User.MISSING;
    /** The row was read no later than this. */
    Version readBy = Version.ZERO;
    /** Whether some login has been judged by its row. */
    boolean isInUse;

    Account(String user) {
        this.user = user;
    }
}
