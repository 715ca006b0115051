/** Topic permissions and limits on connections: how they are written, and what they allow. */
@NullMarked
package io.twinlog.broker.policy;

import org.jspecify.annotations.NullMarked;
