/** The twinlog command. */
@NullMarked
package io.twinlog.cli;

import org.jspecify.annotations.NullMarked;
