/** A client that keeps changing a table and its index while writing to it, and checks each answer against a map. */
@NullMarked
package io.twinlog.simulation.schema;

import org.jspecify.annotations.NullMarked;
