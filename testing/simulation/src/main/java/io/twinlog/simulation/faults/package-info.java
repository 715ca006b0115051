/** What goes wrong in a seeded run, kept within what the promises assume. */
@NullMarked
package io.twinlog.simulation.faults;

import org.jspecify.annotations.NullMarked;
