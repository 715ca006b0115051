/** The lock manager of one registration: it runs transactions, puts them in order in the two logs, and answers each only when what it saw is committed. {@link io.twinlog.core.manager.LockManager} is the way in. */
@NullMarked
package io.twinlog.core.manager;

import org.jspecify.annotations.NullMarked;
