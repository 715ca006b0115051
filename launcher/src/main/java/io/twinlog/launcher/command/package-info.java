/** {@code twinlog server}, and what the other commands share. */
@NullMarked
package io.twinlog.launcher.command;

import org.jspecify.annotations.NullMarked;
