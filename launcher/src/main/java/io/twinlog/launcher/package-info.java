/** Runs a cluster as processes on one machine. */
@NullMarked
package io.twinlog.launcher;

import org.jspecify.annotations.NullMarked;
