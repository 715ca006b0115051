/** The deterministic whole-cluster simulator. */
@NullMarked
package io.twinlog.simulation;

import org.jspecify.annotations.NullMarked;
