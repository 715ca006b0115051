/** Workloads on other schemas than the wave's: drawn from a seed, or named for the one thing that they change. */
@NullMarked
package io.twinlog.measure.shapes;

import org.jspecify.annotations.NullMarked;
