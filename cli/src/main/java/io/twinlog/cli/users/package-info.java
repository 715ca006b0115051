/** Readers of the files in which other brokers keep their users. */
@NullMarked
package io.twinlog.cli.users;

import org.jspecify.annotations.NullMarked;
