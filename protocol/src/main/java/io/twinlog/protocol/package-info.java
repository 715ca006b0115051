/** Wire messages, rows, transaction programs and errors. */
@NullMarked
package io.twinlog.protocol;

import org.jspecify.annotations.NullMarked;
