/** {@code twinlog server}, and what the other commands share. */
@NullMarked
package io.twinlog.command;

import org.jspecify.annotations.NullMarked;
