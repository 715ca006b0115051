/** Finds out whether the lock manager's machine is slower than the others. */
@NullMarked
package io.twinlog.cluster.health;

import org.jspecify.annotations.NullMarked;
