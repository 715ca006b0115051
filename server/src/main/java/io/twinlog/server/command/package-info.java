/** Command-line options that the subcommands of several modules share. */
@NullMarked
package io.twinlog.server.command;

import org.jspecify.annotations.NullMarked;
