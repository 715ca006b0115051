/** Random transactions, watches and leases, sent through the public client and recorded for the checker. */
@NullMarked
package io.twinlog.workload;

import org.jspecify.annotations.NullMarked;
