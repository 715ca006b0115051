/** Sends any workload on a schedule, and measures it. */
@NullMarked
package io.twinlog.bench.load;

import org.jspecify.annotations.NullMarked;
