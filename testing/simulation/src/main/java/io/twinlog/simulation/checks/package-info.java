/** Judges a run by what only a simulator knows. A broken promise is an {@link AssertionError}. */
@NullMarked
package io.twinlog.simulation.checks;

import org.jspecify.annotations.NullMarked;
