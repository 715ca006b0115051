/** The real-process fault runner. */
@NullMarked
package io.twinlog.faults;

import org.jspecify.annotations.NullMarked;
