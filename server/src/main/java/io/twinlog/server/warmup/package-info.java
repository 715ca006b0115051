/** Runs toy clusters inside this process, so that a lock manager's code is loaded and compiled before this node needs it. */
@NullMarked
package io.twinlog.server.warmup;

import org.jspecify.annotations.NullMarked;
