/**
 * The lock manager's work on the loop, for one registration. It puts what the workers have run into the two logs, and
 * tells them when it has committed. {@link io.twinlog.node.leader.LockManager} is the way in.
 */
@NullMarked
package io.twinlog.node.leader;

import org.jspecify.annotations.NullMarked;
