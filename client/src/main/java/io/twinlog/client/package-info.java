/** The Java client. Start at {@link io.twinlog.client.Twinlog}. */
@NullMarked
package io.twinlog.client;

import org.jspecify.annotations.NullMarked;
