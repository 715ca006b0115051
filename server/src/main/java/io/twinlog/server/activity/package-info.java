/** Who is doing what, and who did what: the busiest callers, slow calls, connections, and the audit trail. */
@NullMarked
package io.twinlog.server.activity;

import org.jspecify.annotations.NullMarked;
