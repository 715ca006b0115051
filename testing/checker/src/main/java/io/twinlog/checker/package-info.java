/** Checks a recorded history against the promises. */
@NullMarked
package io.twinlog.checker;

import org.jspecify.annotations.NullMarked;
