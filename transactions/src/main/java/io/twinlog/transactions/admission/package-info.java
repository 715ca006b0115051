/** What every caller is held to: a share of the node's memory, and a share of its time. */
@NullMarked
package io.twinlog.transactions.admission;

import org.jspecify.annotations.NullMarked;
