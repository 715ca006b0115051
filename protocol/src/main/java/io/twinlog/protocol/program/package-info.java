/** The language of one-shot transactions, shared by the Java client, JSON and the server. */
@NullMarked
package io.twinlog.protocol.program;

import org.jspecify.annotations.NullMarked;
