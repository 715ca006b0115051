/** What clients sent and got back, and what was done to the nodes. Times are nanoseconds on one steady clock. */
@NullMarked
package io.twinlog.checker.history;

import org.jspecify.annotations.NullMarked;
