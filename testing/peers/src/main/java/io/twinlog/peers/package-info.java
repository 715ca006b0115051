/** Other stores behind the claim benchmark, and the comparison of them with Twinlog. */
@NullMarked
package io.twinlog.peers;

import org.jspecify.annotations.NullMarked;
