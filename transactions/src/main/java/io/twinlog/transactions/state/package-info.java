/** What the two logs replicate: the formats of their entries, and the state that every node builds from them. */
@NullMarked
package io.twinlog.transactions.state;

import org.jspecify.annotations.NullMarked;
