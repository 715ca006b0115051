/** Turns a seed into a whole run, and runs many seeds. */
@NullMarked
package io.twinlog.simulation.run;

import org.jspecify.annotations.NullMarked;
