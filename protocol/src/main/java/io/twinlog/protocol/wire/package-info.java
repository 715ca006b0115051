/** The bytes that clients and nodes exchange: frames, and the messages in them. */
@NullMarked
package io.twinlog.protocol.wire;

import org.jspecify.annotations.NullMarked;
