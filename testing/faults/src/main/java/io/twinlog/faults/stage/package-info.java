/** A real cluster, the means to harm it, and the means to see how it fares. */
@NullMarked
package io.twinlog.faults.stage;

import org.jspecify.annotations.NullMarked;
