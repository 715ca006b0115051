/** Stored passwords, in Twinlog's forms and those of other brokers, and the threads that check them. */
@NullMarked
package io.twinlog.broker.passwords;

import org.jspecify.annotations.NullMarked;
