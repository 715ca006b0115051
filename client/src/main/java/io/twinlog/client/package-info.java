/** The Java client. */
@NullMarked
package io.twinlog.client;

import org.jspecify.annotations.NullMarked;
